# A grown file counted twice in a job with its dataset

**Found by** an independent model tester of clients, as a suspicion.

**Symptom.** A log was imported with 600 rows and grew to 900. `train log --dataset NAME` certified a model of 1,500 rows.

**Cause.** The files of a job form a temporary dataset, and a job removes only equal partitions across datasets.

**Fix.** Before that dataset is committed, its partitions are compared with those of related names in the job's datasets. A common prefix
is refused. The error names the remedy, an import, which supersedes the shorter partition.

[Two stored datasets](bug-datasets-of-a-job-overlap.md) had the same fault.

**Test.** `tests/client/datasets/test_overlapping_files.py`.

**Cost.** One read of each dataset's record. Rows are downloaded if the first rows match, or the partition is of an earlier release.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
