# A job omitted rows of a file that one of its datasets had in part

**Found by** an independent model tester of clients, at b5d6df8. f43e12c has it too.

**Symptom.** A dataset had 100 of a file's 500 rows, after `--features 100 --max-invalid-rows 1000`. `train FILE --features 1000` with that dataset trained on 100.

**Cause.** An identity omits `--features`, and a job keeps the first partition with each identity.

**Fix.** The leader refuses a job if a later partition with that identity has more rows, as an import does.

**Test.** `test_file_with_more_rows_than_its_stored_partition_is_refused`.

**Cost.** Up to two passes over the partition records for each submission.
