# A job on thousands of 0.2.0 partitions with offsets timed out

**Found by** an independent model tester of imports. A regression since f43e12c, which 7bc5849 missed.

**Symptom.** A logistic `train` on 4,000 partitions of 1,000 rows exited with 4, and once caused an election.

**Cause.** The sample of offsets was bounded only by rows and nonzeros, so the leader read every small block and merged all their bins.

**Fix.** The sample has at most 512 blocks. That `train` then took 10 s, without an election.

**Test.** `test_sample_of_small_blocks_is_bounded`.

**Cost.** The default target gap is an estimate above 512 such blocks. The certified gap is unaffected.
