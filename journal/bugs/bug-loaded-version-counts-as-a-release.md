# A loaded version counts as a run's release

**Found by** a model tester.

**Symptom.** After `model load` into a new cluster, `pipeline.sh` trained corrected rows under the loaded version's job id, released nothing and exited with 0.

**Cause.** `run_state.py` recognized a release by its job id alone.

**Fix.** Only a version with a manifest is a release of this cluster's job.

**Tests.** `test_loaded_version_is_no_release_of_the_job_with_its_id`.
