# A submission with a selection waits silently and without a limit

**Found by** a model tester, from the manual.

**Symptom.** While a job of a higher priority ran, `train --where` printed nothing and ignored `--timeout`.

**Cause.** `repeat_while_pending` dropped each `RequestPendingError`, and the job's clock starts only when it is queued.

**Fix.** The loop ends with status 4 after the job's `timeout`. It logs the cause after 30 s and whenever the wait has doubled, and the leader's message names the
job of a higher priority. `retry_timeout` still does not apply: the cluster is available, and a large scan takes longer than its default.

**Test.** `test_suspended_selection_names_the_job_that_it_waits_for_and_ends_at_its_timeout` in `tests/client/test_waiting_submissions.py`.

**Cost.** A command can take up to twice its `--timeout`, because the queued job gets all of it.
