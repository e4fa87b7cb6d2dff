# A sample of 512 blocks made the default gap 5,000 times too large

**Found by** an independent model tester of clients. A regression of 76d6de6.

**Symptom.** On 480,000 rows of 0.2.0 whose offsets misclassify three, a hinge job got the gap 1e-4 instead of 1.9e-8, and certified its constant model.

**Cause.** [The limit on the blocks](bug-offset-sample-reads-every-small-block.md) applied far below the documented 2^25 rows plus nonzeros,
because an import cuts even small files into thousands of blocks.

**Fix.** That limit is deleted. One read and one decoding cover up to about 1,024 blocks.
The job now gets 1.9e-8.

**Test.** `test_all_small_blocks_are_read_in_batches` in `tests/migrations/test_default_gap_without_offset_bins.py`.

**Cost.** On 4,000 partitions of 1,000 rows, a submission took 4.3 to 4.7 s instead of 2.9 to 4.1 s, without an election,
before [partitions shared their bins](bug-offset-bins-are-copied-to-each-partition.md).
