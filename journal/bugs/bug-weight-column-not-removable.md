# The stored weight column of sparse Parquet could not be removed

**Found by** an independent model tester of the readers.

**Symptom.** `import --replace` and `train --warm-start` refused unweighted files, which f43e12c accepted.

**Cause.** The reader required the stored columns in every file.

**Fix.** Stored columns are the defaults for a file that has them, and `--weight-column ''` reads no weights.
An import that keeps other partitions still refuses the change.

**Test.** `test_only_a_replacement_removes_the_weight_column`.

**Cost.** None.
