# A log named like a backup counted twice beside its dated rotation

**Found by** an independent model tester of overlaps. It was a regression of d5f7fbe.

**Symptom.** A job on `ad_copy.svm` and the longer `ad_copy.svm-20260101` certified 1,500 rows instead of 900. So did one on `clicks.0.svm` and
`clicks.0.svm-20260101`, also with ad4e4e2.

**Cause.** `BACKUP_SUFFIX` removed `_copy`, and `ROTATION_INDEX` removed `.0`, only from the undated name, so the names were unrelated.

**Fix.** The pattern also matches before an extension with a date, and is applied until nothing matches. The search between datasets also
compares the names with their suffixes. Suffixes that precede a date are removed too.

**Tests.** `test_log_name_may_end_in_a_backup_suffix` and `test_log_name_may_have_an_index_before_its_date`.

**Cost.** None measured.
