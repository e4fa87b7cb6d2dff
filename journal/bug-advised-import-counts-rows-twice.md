# The remedy for overlapping datasets counted the rows twice

**Found by** an independent model tester of imports.

**Symptom.** The refusal advised importing the longer file into both datasets. After that, the job trained on 1,500 rows instead of 900.

**Cause.** That import keeps the shorter partition if a 0.2.0 client runs it, or if the partition is from a dated copy such as `log-20260101`,
which is no former name of `log`. One dataset then has both, and a job does not compare the partitions within a dataset.

**Fix.** The refusals advise deleting the shorter partition, which works in both cases. The checks are unchanged, so a dataset that has both still counts both.

**Test.** `test_refusal_does_not_advise_an_import_that_keeps_both_versions`.

**Open.** `test_log_counts_once_beside_its_dated_copy` is expected to fail. Superseding such a partition would delete the rows of a file that has
another name. That was not attempted.
