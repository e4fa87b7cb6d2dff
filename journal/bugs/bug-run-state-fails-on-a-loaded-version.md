# The example scripts failed after a 0.2.0 job's export was loaded into its model

**Found by** an independent model tester of imports. A regression of 2257677.

**Symptom.** `run_state.py job-id` raised `MissingBlobError`.

**Cause.** It read the plan of every version with the job's id. A loaded version keeps that id, and has no manifest.

**Fix.** It skips versions without a manifest.

**Test.** `test_job_of_an_earlier_release_is_reused_after_its_export_was_loaded`.

**Cost.** If only the loaded version is retained, the script cannot notice that a 0.2.0 client has replaced the rows.
