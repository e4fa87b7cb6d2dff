# The first `retrain.sh` after an upgrade undid a rollback

**Found by** an independent model tester of the operator's tools.

**Symptom.** On unchanged files, the script trained the last run of 0.2.0 again under a new id, and released it over a rollback.

**Cause.** Jobs of 0.2.0 have no partition digests, which `run_state.py` took for changed rows.

**Fix.** Such a job counts as current if no partition was written by a later release, and its model has the datasets' row count. A file that
0.2.0 itself replaced by one with as many rows is therefore not trained on until the next run, as under 0.2.0.

**Test.** `tests/compatibility/test_run_state.py`.

**Cost.** One download of the model in such a run.
