# The first `retrain.sh` after an upgrade undid a rollback

**Found by** an independent model tester of the operator's tools.

**Symptom.** On unchanged files, the script trained the last run of 0.2.0 again under a new id, and released it over a rollback.

**Cause.** Jobs of 0.2.0 have no partition digests, which `run_state.py` took for changed rows.

**Fix.** Such a job counts as current if no partition was written by a later release, and the plan of its certified version has the datasets' partitions.

**Incomplete attempt.** Comparing only the row counts reused the job after a 0.2.0 client had replaced a file by one with as many rows.

**Test.** `tests/compatibility/test_run_state.py`.

**Cost.** Two reads of records in such a run.
