# `--overwrite` deleted the rows of a file that nothing had corrected

**Found by** a model tester of the new lookup of paths. The first two were regressions of that change.

| Symptom | Cause |
|---|---|
| With a link `latest` to each new file, only the last file's rows remained. A plain import recommended `--overwrite` | Files of one interval, or without times, counted as corrections of each other |
| So it was with `current.csv`, if its archived copy had been imported too | Any one of a partition's paths replaced it |
| With numbered rotation, the dataset never had more files than the disk | A file that continued another partition also replaced the one at its new path |

**Fix.** [The rows decide](../links-and-copies.md) where a name proves nothing. That entry has the options and the costs. The errors say when a deleting remedy applies, and how many rows it deletes.

**Tests.** `test_link_to_unrelated_rows_deletes_nothing`, `test_unrelated_rows_beside_an_archived_copy_are_ambiguous`, `test_next_hour_under_the_path_of_an_archived_file_is_new` and `test_numbered_rotation_overwrites_nothing`.

**Open.** The next table of the same keys and weights, in the same intervals, has the same bytes as a correction of labels. So `--overwrite` behind a link replaces its predecessor, and a refusal would stop every such correction.
`test_link_to_the_next_table_of_the_same_keys_deletes_nothing` is expected to fail.
