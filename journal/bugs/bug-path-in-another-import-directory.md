# `--on-workers --overwrite` took one file for another

**Found by** a model tester, on separate processes with a mock of S3.

| Symptom | Cause |
|---|---|
| An unchanged object under one worker's URI deleted the partition of that name from another URI, once its object had expired or its worker had left | A file under a URI was stored as one of every worker, without the URI |
| Empty files on nine workers did that to the partition of a tenth | So were equal copies on more than 8 workers |
| After the workers of a shared directory were replaced, a correction was added beside the old rows | Up to 8 workers, only their node ids identified the directory |

**Fix.** A path records its import directory, and [one rule](../file-paths.md#the-directory-of-a-workers-file) compares it. That entry has the rejected options and the costs.

**Tests.** `tests/ingest/test_import_directories.py`, and `tests/protocol/test_file_paths.py`, which includes the records of 0.4.0.
