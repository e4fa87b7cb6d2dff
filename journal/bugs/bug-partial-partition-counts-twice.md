# Rows kept under a small --features counted twice beside another version of their file

**Found by** an independent model tester of imports. f43e12c has it too.

**Symptom.** `--features 100 --max-invalid-rows 1000` kept 100 of a log's 500 rows. With `--features 1000`, the compressed log then
gave a job 600 rows, and the log after growing to 900 gave it 1,000. The gap is for those rows.

**Cause.** Only the same bytes were refused. The other checks need a common prefix, and the stored rows are a subsequence.

**Fix.** The leader refuses a job if a wider partition with a related path, filtered by the old limit, is a longer or shorter version of
the stored rows. It pairs them by checksums of their first 16 rows within the limit, so it does not read all pairs. The message names the
partition to delete. This covers one dataset or several, and old clients.

**Second fix.** An independent model tester found two misses. Hundreds of wider files without a filtered relative used up the budget of the search,
which now reads only the relatives. A row with an explicit zero beyond the limit is skipped, but looks narrow once it is stored, so the
comparison now allows one such row in 16. The tests are `test_file_with_skipped_rows_is_compared_only_with_wider_relatives` and the case `explicit_zero`.
The refusal also advises importing the longer file, which may be the filtered one (`test_advice_keeps_the_rows_of_a_longer_filtered_file`).

**Rejected.** Refusing every wider file of that name would also refuse a name that is reused for other rows.

**Open.** To bound a submission, the leader compares 32 pairs that share those 16 rows, and reads about 2^23 values per step to find them.
It misses a version beyond those limits, as it did before. `test_filtered_version_is_found_among_many_similar_files` is expected to fail.
It also misses a version with more explicit zeros, or with one before its 16th row, because no partition stores them
(`test_filtered_version_is_found_despite_an_early_zero`).

**Tests.** `test_rows_kept_under_a_small_feature_count_count_once` and `test_name_of_a_filtered_file_may_be_reused`.

**Cost.** If a job has a partition with skipped rows, each leader reads the first rows of the wider partitions with related paths once.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
