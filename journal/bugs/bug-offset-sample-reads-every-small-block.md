# A job on thousands of 0.2.0 partitions with offsets timed out

**Found by** an independent model tester of imports. A regression since f43e12c, which 7bc5849 missed.

**Symptom.** A logistic `train` on 4,000 partitions of 1,000 rows exited with 4, and once caused an election.

**Cause.** The sample of offsets was bounded only by rows and nonzeros, so the leader read every small block and merged all their bins.

**Fix.** The leader reads and summarizes the blocks in batches. A limit of 512 blocks came first, and
[gave wrong default gaps](bug-offset-sample-misses-rare-rows.md).

**Test.** `test_all_small_blocks_are_read_in_batches`.
