# A job on a file skipped the overlap check if a killed client had left its temporary dataset

**Found by** an independent model tester of clients, by reading the code. A test confirmed it.

**Symptom.** `train FILE --dataset NAME` was accepted although the dataset had the file's first rows, which would count twice.

**Cause.** The check ran in the file's import, which is omitted if the temporary dataset exists.

**Fix.** A new job checks the partitions of an existing temporary dataset too. A known job can still be attached to.

**Test.** `test_leftover_temporary_dataset_is_checked`.

**Cost.** One more read for a job on both files and datasets.
