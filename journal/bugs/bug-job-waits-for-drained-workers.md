# A job waited for drained workers to return

**Found by** an independent model tester, as a lead at b5d6df8: rapid replacements of workers stopped commits for 82 s.

**Symptom.** After most workers were drained and stopped, blocks got no new owner until three round deadlines after those stops.
Each further replacement could extend the wait. One such wait was reproduced; the original run was not.

**Cause.** An assignment waits while most recently seen workers are absent, so that a few do not load all rows. Drained workers counted,
although they would get no rows.

**Fix.** They do not count.

**Test.** `test_job_does_not_wait_for_a_drained_and_stopped_majority`.

**Cost.** None.
