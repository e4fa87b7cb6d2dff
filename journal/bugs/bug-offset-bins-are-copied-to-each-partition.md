# A classification on 26,280 partitions of 0.2.0 with offsets timed out

**Found by** an independent model tester of clients. A regression since f43e12c.

**Symptom.** `train` on 26,280 partitions of 300 rows exited with 4 after 15 s on a healthy cluster, also with an explicit gap.

**Cause.** The leader gave each partition its own copy of up to 190 bins in a Python loop, merged all copies, and stored them in the plan.

**Fix.** Partitions with one sampling rate share their bins, in which each row has its partition's weight scale. If only a sample is read,
each block's weight is divided by its probability of inclusion. The plan stores none of these bins. That `train` now certifies.

**Test.** `test_partitions_with_one_sampling_rate_share_their_bins` and `test_weights_of_a_sample_are_unbiased`.

**Cost.** Each submission still reads the rows. On a loaded machine it took 9.6 to 9.9 s, and 5.8 to 7.3 s with squared loss, which reads none.
Thousands of different sampling rates would be as slow as before.
