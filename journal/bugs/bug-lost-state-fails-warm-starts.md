# Every warm start failed after lost rows were deleted

**Found by** a model's review of the design, at 8ed01b67.

**Symptom.** A partition's rows were lost, and the user deleted it. Each later warm start failed with "no server stores blob".

**Cause.** It must read a removed partition to subtract it from the sums. Lost duals, sums, weights or records of its source failed it in the same way.

**Fix.** A job uses what is intact, at its submission and again before it would fail ([design](../reused-state.md)).

**Test.** `test_warm_start_certifies_without_a_lost_blob_of_its_source`, `test_running_job_fails_only_without_its_rows`.

**Cost.** The submission of a warm start queries the servers once or twice more, and three more times if it removes partitions.
