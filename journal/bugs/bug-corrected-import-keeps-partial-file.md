# An import with a corrected `--features` kept the partial file

**Found by** an independent model tester of clients.

**Symptom.** `--features 100 --max-invalid-rows 50` skipped 40 rows. `--replace --features 1000` then exited with 0, and
the rows were still absent.

**Cause.** A file with known content was skipped, although the bound also decides its rows.

**Fix.** If a stored file had invalid rows and the bound has risen or is gone, it is parsed again. The import is
refused, with the partition to delete, if more rows are valid now.

**Test.** `test_larger_feature_count_does_not_keep_a_partial_file`.

**Rejected.** Adding the bound to the content digest: without `--replace`, the other rows would count twice.

**Cost.** Partitions store `stated_feature_count`. A file whose rows are invalid for another reason is parsed in each
import with the larger bound.

**Second fix.** A partition of f43e12c whose rows use the last feature does not show that it had a bound. Its file is now
parsed again in each import without `--features`, if it had invalid rows. The test is
`test_omitted_feature_count_does_not_keep_a_partial_file`.

**Third fix.** If that parse exceeded `--max-invalid-rows`, the file was still skipped. It now allows as many invalid rows
as the partition has, through the optional field `PartitionPlan.max_invalid_rows`. A worker of 0.2.0 ignores the field and
refuses the file. The test is `test_omitted_feature_count_does_not_keep_a_partial_file_with_a_malformed_row`.
