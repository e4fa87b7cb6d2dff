# Every warm start failed after lost rows were deleted

**Found by** a model's review of the design, at 8ed01b67.

**Symptom.** A partition's rows were lost, and the user deleted it. Each later warm start failed with "no server stores blob".

**Cause.** It must read a removed partition to subtract it from the sums. Lost duals, sums, weights or records of its source failed it in the same way.

**Fix.** A job uses what is intact, at its submission and again before it would fail ([design](../reused-state.md)).

**Test.** `test_warm_start_certifies_without_a_lost_blob_of_its_source`, `test_running_job_fails_only_without_its_rows`.

**Cost.** The submission of a warm start queries the servers once or twice more, and three more times if it removes partitions.
In three alternating runs on 240,000 rows and a loaded machine, the median of 12 refreshes was 0.57, 0.54 and 0.62 s at 8ed01b67, and 0.55, 0.57 and 0.59 s afterwards. It was not measured with many servers.
