# A warm start with a half-life refused valid rows

**Found by** an independent model tester of warm starts.

**Symptom.** After the newest partitions were deleted, `--half-life 0.1 --warm-start` exited with status 2 and "the largest
row weight is 7.88861e-31". The rows had no weights, and a cold job certified.

**Cause.** A warm start keeps the weight scales of the partitions that remain, which multiplies all weights by a common
factor. That factor had an upper limit but no lower one, and was 2^-100 here.

**Fix.** If the factor is below 1, the warm start uses the scales of a cold job.

**Test.** `test_warm_start_with_half_life_after_the_newest_partitions_are_deleted` in
`tests/client/test_weighted_rows.py`.

**Cost.** Such a warm start keeps the weights but derives new duals, and computes its statistics from all rows.
