# A worker that missed one round stayed idle into later jobs

**Found by** a model's reading of [weakened tests](bug-weakened-tests.md). Release 0.2.0 has it too.

**Symptom.** After one delayed message, one of 8 workers had no rows for 28 rounds. That number grew with the cluster.

**Cause.** A missed attempt counted as a measurement of a very slow worker, whose trials are rare because each failed one delays all others.

**Fix.** Such a worker's trial comes after at most 6 attempts. One that fails the trial, or was already slow, waits as before.
The count continues in the next job if the job ends sooner, and the rule for balancing still decides when blocks move.

**Test.** `test_worker_that_misses_an_attempt_gets_a_trial_within_the_job`.

**Cost.** A worker that is too slow for any attempt spoils one more trial, which is about three rounds (`scheduling.md`).
