# Partly open: two datasets with versions of one log counted its first rows twice

**Found by** the author of the fix for [a file and a dataset](bug-training-file-overlaps-its-dataset.md), by reading, and reproduced on a cluster.

**Symptom.** One dataset had a log's 600 rows, and another its later 900. A job on both trained on 1,500 rows. The gap is for those rows.

**Cause.** A job removes only equal partitions across its datasets.

**Fix.** Before it submits a new job, the client compares the datasets as it does a file with a dataset, and refuses a common prefix.

**Open.** Coordinators decode no rows, so a job that is submitted over HTTP is not checked. Nor is a partition that is imported after the check,
or one of an earlier release: without a digest of the first row, equal paths on 400 workers would need 160,000 comparisons.

**Tests.** The last two of `tests/client/test_overlapping_files.py`. That for HTTP is expected to fail.

**Cost.** A job on several datasets reads each one's record first, and downloads the rows of related files whose first rows match.
