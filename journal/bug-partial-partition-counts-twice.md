# Rows kept under a small --features count twice beside another version of their file

**Found by** an independent model tester of imports. f43e12c has it too.

**Symptom.** `--features 100 --max-invalid-rows 1000` kept 100 of a log's 500 rows. With `--features 1000`, the compressed log then
gave a job 600 rows, and the log after growing to 900 gave it 1,000. The gap is for those rows.

**Cause.** Only the same bytes are refused. The other checks need a common prefix, and the stored rows are a subsequence.

**Open.** No fix was attempted. Two were considered:

- Refusing every wider file of that name would also refuse a name that is reused for other rows.
- Comparing the rows after filtering them by the old limit is exact. The digests of first rows do not apply to it, so it reads every pair
  of related partitions, and [a search of all pairs](bug-job-on-many-datasets-times-out.md) has already made plain jobs time out.

**Test.** `test_rows_kept_under_a_small_feature_count_count_once` is expected to fail.
