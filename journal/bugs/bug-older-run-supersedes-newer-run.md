# An older run of `pipeline.sh` superseded a newer one

**Found by** an independent model tester of imports.

**Symptom.** Run 1 failed before its job, and run 2 after. Both were retried in order, and run 2 exited as superseded by run 1.

**Cause.** A run counted as later if its job was, even if [the log](bug-failed-run-replaces-a-later-release.md) had the opposite order.

**Fix.** `run_state.py` records in the log that a run has no job yet. For such a run, the log overrides the order of jobs.

**Rejected.** Always preferring the log: after its loss, retries in reverse order would release the older run.

**Test.** `test_log_overrides_the_job_order_only_if_it_precedes_the_job` in `tests/cli/test_examples.py`.

**Cost.** One more line per run in `bids-runs.txt`.
