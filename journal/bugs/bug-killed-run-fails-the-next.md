# A killed run of an example script fails the next one

**Found by** a model tester.

**Symptom.** The next run replaced the datasets and exited with 2, because the staging model had an active job.

**Cause.** The script's lock ends with its process, but its job continues.

**Fix.** After taking the lock, each script waits for the staging model's active job.

**Tests.** `test_run_waits_for_the_job_of_a_killed_run`.
