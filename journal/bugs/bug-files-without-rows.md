# Files without rows created a dataset or blocked an import

**Found by** an independent model tester of imports.

**Symptom.** A header and a blank line created a dataset whose roles refused the next file. Empty parts of two hours
with different sampling rates were refused as the same rows.

**Cause.** The check for rows used an estimate that counts lines. All empty files have one content digest.

**Fix.** A new dataset needs a parsed row. The sampling rate of a partition without rows is not compared.

**Test.** `test_dataset_is_not_created_without_rows`, `test_empty_files_have_no_sampling_rate`.

**Cost.** None.
