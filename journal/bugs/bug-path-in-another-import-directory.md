# `--on-workers --overwrite` took one file for another

**Found by** a model tester, on separate processes with a mock of S3.

| Symptom | Cause |
|---|---|
| An unchanged object under one worker's URI deleted the partition of that name from another URI, once its object had expired or its worker had left | A file under a URI was stored as one of every worker, without the URI |
| Empty files on nine workers did that to the partition of a tenth | So were equal copies on more than 8 workers |
| After the workers of a shared directory were replaced, a correction was added beside the old rows | Up to 8 workers, only their node ids identified the directory |

**Fix.** A path records its import directory, and [one rule](../file-paths.md#the-directory-of-a-workers-file) compares it. That entry has the rejected options and the costs.

**Tests.** `tests/ingest/test_import_directories.py`, and `tests/protocol/test_file_paths.py`, which includes the records of 0.4.0.

**Open.** Two pairs of situations give an import the same listing and the same rows, so each has a test that is expected to fail.

- A disk that returns under another node id and path is the same as a new worker's disk. Its corrected file is refused if it shares a run with the old rows, and otherwise added: `test_correction_on_a_disk_that_returns_under_other_names_is_not_added`.
- A second shared file system with the same mount path and root inode is the same as a rewritten file on the first: `test_overwrite_keeps_the_partition_of_another_shared_file_system`.
  Requiring similar rows would refuse each backfill of a column on a file system that over 8 workers share. The `f_fsid` of `statvfs` can follow a device number, which would make a returning disk look new. Neither was built.
