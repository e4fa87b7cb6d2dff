# The identity of a partition's rows

## Problem

Up to 5937996, names selected the partitions that might be versions of one log, and a search then read their blocks. Each suffix list and threshold had
a counterexample: dated snapshots, `backup/log`, copies under 1 KiB, equal row counts with a cut last row. The search had a deadline, after which it
accepted the job. It compared only prefixes, so a file with one corrected label certified 1,800 rows of 900.

## Decision

The parser hashes each row once, and a partition stores about 590 bytes (`rows/row_identity.py`). `find_copies` and `find_overlap` relate partitions by
them, for an [import](import-decision.md) and for a job. Nothing has a timeout.

| Part | Form | Reason |
|---|---|---|
| Row hash | A sum of mixed (key, bits) terms, one for each entry and each field that differs from its default | No dependence on entry order or encoding. Event time, more labels and attributes can take further negative keys, and rows without them keep their hashes |
| Digest | A polynomial of row hashes modulo 2^61 - 1; also that without the last row | Digests of consecutive parts combine. Modulo 2^64, two sequences of two distinct rows can collide for every base |
| Cumulative digests | One per block, in the block list | An exact prefix check reads one block. The dataset record does not grow |
| Head digests | Of the first 8 distinct rows with their indices, and of the first window | They select the candidates for a prefix. The first row does not: most files of a low-cardinality log share it |
| Anchors | The 64 windows of 30 runs with the lowest ranks, and the first and the last window | Shared runs. No window includes a file's first or last run, which may be incomplete |
| Feature and column digests | A sum over the rows' features; the names of the label and weight columns | One file that was read with other columns, also by 0.2.0, which did not store them |

`merge_sketches` returns exactly the sketch of the concatenation, and the encoder already uses it for each run of 32,768 rows. A file can therefore
be split over workers. The leader hashes the partitions of earlier releases at the first import or job that needs them, and commits the result.
Their block lists stay as they are, because a warm start compares those digests; a prefix check reads such a partition from its start.
Hashing version 1's logarithms differ by CPU, so 20 of their bits are rounded off. By calculation, one differing value in a million then still differs, which gives a refusal.

## Options and wrong guesses

| Attempt | Result |
|---|---|
| Store the rank as the anchor | Rejected by calculation. The lowest ranks have leading zeros, so 30,000 partitions of 300,000 rows would have a false refusal with probability 4e-4. The anchor is a second hash |
| Anchors in a blob of their own | Rejected by reasoning: every import would read one blob per stored partition. A job's plan omits them instead |
| Any window is evidence | Rejected by reasoning: two alternating health checks fill windows in every hour. A window needs 8 distinct runs |
| A round robin of 12 ads passes that test | So the rank hashes only features, and a file in which most sampled ranks recur has no anchors |
| Sample only windows with 8 distinct runs | Wrong. In a cycle of 5 with 3% clicks, those are too rare to recur, and 20 of 1,344 files of 500 to 1,000 rows were refused. All windows are now sampled: 0 |
| Refuse a short prefix under an unrelated name | Rejected: a quiet hour can equal the first rows of another. Both count, unless one path equals or extends the other, which needs no list of suffixes |
| Path keys for every partition | Quadratic for a reused name with a common first row. Only partitions without a head digest use them |
| Compressed text is always unterminated | Wrong. A complete `.gz` and its cut mirror replaced each other at every import. The reader now reports the length of an unterminated last line, and the longer one wins |
| Compare a file that `--features` has filtered | That was the subsequence search. The mix is refused from metadata |

## False matches

Each dataset was cut in file order into files of 1, 10, 40, 100, 1,000, 10,000 and 100,000 rows, as far as it has them, and at most 30,000 files of each size.

| Dataset | Rows | Nonzeros per row | Files with a shared anchor | Equal files | Hashing, ns per row |
|---|---|---|---|---|---|
| Criteo sample | 100,000 | 32 | 0 | 1 of one row | 83; 101 |
| Frappe | 288,609 | 10 | 0 | 0 | 40; 41 |
| Goodbooks | 5,976,479 | 2 | 0 | 0 | 29; 29 |
| Book-Crossing | 1,149,780 | 2 | 0 | 0 | 29; 40 |
| AG News | 120,000 | 60 | 0 | 91 of one row | 147; 416 |
| a9a | 32,561 | 14 | 0 | 5,789 of one row | 44; 38 |
| abalone, agaricus, heart_scale, two small samples | 200 to 6,513 | 8 to 47 | 0 | 15 of one row | |

The times are two runs on a loaded machine. The first five datasets also import without a refusal as 64 files each.

Generated logs had 1,344 files of 50 to 100, 500 to 1,000, or 5,000 to 10,000 rows, without clicks and with 3%.

| Rows | Files with a shared anchor | Equal files |
|---|---|---|
| Uniform among 2, 3, 5, 10 or 50; Zipf with exponents 1.5 and 3; sorted among 20 or 200, or sorted Zipf | 0 | 0 |
| One feature vector; a round robin of 5 or 12 | 0 | Up to 1,294 without clicks. With clicks, up to 111 of the smallest size, and none of the others |
| A round robin of 100 | Up to 1,313 of the smallest size, which is less than one cycle; none of the others | Up to 149 |

Two limits follow. Hours with exactly equal rows count once, and so does an hour that is a prefix of another with 8 distinct rows; an event time would tell them apart.
Tables that list the same keys once and in the same order, with few differing labels, share runs and need `--append`.

An overlap of 1%, 2%, 5% and 10% in the interior of two files of 100,000 rows was found in 89, 132, 188 and 198 of 200 trials.

## Cost

Four cores of a machine with a load average near 30, alternating with 5937996, after one run each that compiled kernels. The new code includes the new import decision.

| Import, in seconds | 5937996 | Now |
|---|---|---|
| 8M Criteo-like rows as index lists in 16 Parquet files | 8.16, 7.82, 5.74 | 8.62, 6.41, 5.91 |
| The same again, unchanged | 0.74, 0.73, 0.64 | 0.76, 0.77, 0.71 |
| 1,344 LIBSVM files of about 1,000 rows | 3.19, 3.35, 3.23 | 3.67, 3.34, 3.54 |
| The same again, unchanged | 0.82, 0.88, 0.87 | 1.00, 0.91, 0.95 |

The large import differs by less than the noise. Small files cost about 0.2 ms more each. A cycle of under 8 distinct runs costs 300 ns per row,
because the search for its first window never ends early. The leader hashed 8M stored rows of 5937996 in about 2 s.

| Partitions that all share their first row | `find_copies` | `find_overlap` | Identities in the dataset record |
|---|---|---|---|
| 1,344 | 0.04 to 0.11 s | 0.005 s | 0.8 MB |
| 30,000 | 1.3 s | 0.2 s | 18 MB |

The identity was 593 of the 1,433 bytes of such a partition's record. Files that share 32 first runs and then differ are the worst case of `find_copies`,
which reads at most all their rows once. Unless they are cyclic, they are then refused.

## Tests

The scenarios of `test_overlapping_files.py` and `test_many_datasets.py` are now in the former, `tests/ingest/test_row_relations.py` and
`tests/ingest/test_job_overlaps.py`. These asserted withdrawn behaviour, or internals of the search, and were deleted:

- Deadlines: `test_search_among_many_partitions_ends_at_its_deadline_and_resumes`, `test_deadline_applies_to_fewer_partitions_if_they_are_large`,
  `test_search_among_few_partitions_ignores_its_deadline`, `test_search_that_ends_at_its_deadline_is_logged`, `test_leader_passes_a_deadline_to_each_search`,
  `test_rotation_in_another_dataset_is_found_after_the_deadline`, `test_names_are_related_after_the_deadline`.
- Names: `test_overlap_among_many_datasets_needs_a_related_name`, `test_log_name_may_end_in_a_backup_suffix`, `test_log_name_may_have_an_index_before_its_date`,
  `test_file_with_skipped_rows_is_compared_only_with_wider_relatives`.
- Accepted overlaps: `test_datasets_with_logs_that_differ_after_their_first_rows_are_accepted`, `test_name_of_a_filtered_file_may_be_reused`,
  `test_partitions_of_one_dataset_are_no_overlap_between_datasets`, and the cases of `test_distinct_files_of_a_dataset_are_accepted`.
- Internals: `test_cache_is_evicted_only_when_it_is_full`, `test_row_ranges_are_read_in_batches_and_skip_lost_rows`,
  `test_sorted_files_are_read_once_and_only_until_they_differ`, `test_leader_searches_all_datasets_in_one_pass`,
  `test_leader_passes_the_result_of_its_search_to_the_submission`.
