# Two datasets with versions of one log counted its first rows twice

**Found by** the author of the fix for [a file and a dataset](bug-training-file-overlaps-its-dataset.md), by reading, and reproduced on a cluster.

**Symptom.** One dataset had a log's 600 rows, and another its later 900. A job on both trained on 1,500 rows. The gap is for those rows.

**Cause.** A job removes only equal partitions across its datasets.

**Fix.** The leader compares the datasets of a new job, and refuses a common prefix (`ingest/overlaps.py`). It reads the rows before it takes
the lock for changes, and repeats the search under the lock from its cache. A partition of an earlier release has no digest of its first row,
so the leader reads its first block if the other dataset has a related path. The reads grow with the number of partitions, not of pairs.

**Incomplete attempt.** A check in the client missed jobs from HTTP and from old clients, partitions of earlier releases, and imports after the check.

**Tests.** The last three of `tests/client/datasets/test_overlapping_files.py`, and `test_job_on_two_versions_of_a_log_from_an_old_client_is_refused`.

**Cost.** The leader decodes the rows of files with related paths whose first rows match. It stops after 2^22 equal labels and nonzeros,
so it also refuses two such files that differ only later. Their common rows would count twice as well.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
