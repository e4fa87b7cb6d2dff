# A log that was cut within its last line counted twice beside its complete version

**Found by** an independent model tester of overlaps. ad4e4e2 has it too.

**Symptom.** A job on two datasets with 900 rows each certified 1,800 rows if it named the one with the complete last row first.

**Cause.** Only the partition that came first in the order by row count could have a truncated last row.

**Fix.** Partitions of different datasets with equal row counts are compared in both orders.

**Open.** Within one dataset, the search skips partitions with equal row counts, because equal files of one dataset are distinct. Telling a
truncated row from an equal one there was not attempted.

**Test.** `test_versions_that_differ_in_a_truncated_last_row_count_once`, whose case with one dataset is expected to fail.

**Cost.** A second comparison if two partitions have equal row counts, related names, and equal first and last complete rows.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
