# The sample of offsets ignored the weights of partitions

**Found by** a check of an independent model tester of certificates.

**Symptom.** With `half_life=1` on 90 large partitions of release 0.2.0, the default gap was 1.21 times its limit.

**Cause.** Blocks were sampled uniformly, so the newest partitions could get the offsets of old ones.

**Fix.** Blocks are sampled in proportion to their weight in the job. The result is still an estimate, and the sample has as many blocks as before.

**Test.** `test_sample_follows_the_weights_of_a_half_life`.
