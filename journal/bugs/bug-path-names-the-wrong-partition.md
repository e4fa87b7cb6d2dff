# A path named no partition, or the wrong one

**Found by** model testers of the clients and of a pipeline.

| Symptom | Cause |
|---|---|
| After a copy had been imported, `--overwrite` of the file doubled its rows | The listed paths replaced the stored ones |
| So did a rerun behind a retargeted symbolic link | Only resolved paths were looked up |
| `--overwrite` kept a partition whose file had expired content again | Remembered files never reached the decision |
| After a rotation, `dataset delete --partition` deleted another file's rows, and did not accept a renamed file's path | It compared the name at the first import |
| `--overwrite` and `--replace` left a partition without an added column. With a copy among the files, the rows or their order differed from a fresh import | A known content digest prevented the parsing |

**Fix.** [One record and one lookup](../file-paths.md). That entry has the failed attempts and the costs. A partition that lacks a requested column is outdated for both options.

**Tests.** `tests/client/datasets/test_file_paths.py`, `test_file_that_has_expired_content_again_replaces_its_partition`, `test_replacement_leaves_the_requested_columns_once`,
`test_replacement_with_a_copy_and_an_added_column_equals_a_fresh_import`, and `tests/ingest/event_log_model.py`.
