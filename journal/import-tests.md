# Testing the rules of an import

[The rules of an import](import-decision.md) and [row identities](row-identity.md) replace the inference of file histories. The tests of that
inference compared row counts, and their random models repeated its exceptions, such as "may stay, because it was once on a disk that had a fault".
They passed while the README listed twelve ways to lose or double rows. The tests in `tests/ingest` were written from the rules, before the code.

## The model

`import_model.py` changes files on three workers and a client, and runs commands on a real cluster. Every row names itself, a fifth of the rows are
repeated ones, and each partition is downloaded and compared row by row. `import_rules.py` checks each transition, and imports no code of the product.

| Option | Result |
|---|---|
| A second implementation that predicts each dataset | Not built. It would have to copy each arbitrary choice, such as the position of one of several copies, and with them the mistakes |
| Invariants only | An import that refuses everything passes |
| Invariants, a stated cause for each refusal, and two comparisons with the product itself | Chosen. `--replace` is compared with a fresh import, and each real result with `--dry-run` |

A concurrent command runs between an import's plan and its request, so the intermediate state is known. The import must then follow the rules from that
state, and equal a new dry run. Real races of threads and coordinator faults stay in `tests/faults/test_datasets.py`, whose checker now expects
a replacement's partitions in the order of its files. A second workload is ordinary hourly operation, in which any refusal fails the test.

The model omits tables, files of fewer than 13 rows, and changes of a listed file during its import. The tables of scenarios have the first two, and
`tests/files/test_moving_files.py` the last. Its absent workers are removed from the status that the client reads. One scenario stops real workers.

## Results

| Code | Seeds | Failed |
|---|---|---|
| 5937996, without the new options, deletions and concurrency | 24 | 24. The first violation was doubled rows in 13, lost rows in 5, a partition that `--replace` kept in 3, the order in 2 and a reused path in 1 |
| The new rules, with the final model | 280, with 6,520 imports, of which 610 were refused and 913 had a concurrent command | 0 |
| With the rules for the current time. Of five seeds, two each ran `ArbitraryChanges` and `EventLogs`, and one `HourlyOperation` | 111 from 70000 | 2, both for [a catch-up with fewer rows](bugs/bug-catch-up-with-fewer-rows-waits.md) |
| After that fix, and with samples of rows | 278 from 71000, and 24 of `LiveEventLogs` | 0 |

The suite's eight arbitrary seeds detected all ten mutations of the new code, by the fifth seed at the latest: deleting missing partitions, accepting a
reused path, accepting shared runs, keeping the stored order in a replacement, placing an overwritten file last, ignoring the path in `--overwrite`,
not skipping a prefix of a kept partition, committing a dry run, not listing again after a concurrent import, and comparing an unterminated row.

The scenarios found two bugs before the release. Compressed text always counted as unterminated, so a cut copy replaced a complete row, and a corrected
last label was not refused. 105 seeds had missed that. A path without files was also reported as an input without rows.

The model found one refusal that the rules do not require, which remains. A file is matched with only one of the partitions that start with its rows.
If it is a prefix of two that diverge, and `--overwrite` replaces the matched one, it is refused for sharing a run with the other.

Its other failures were wrong guesses of the model: that `--overwrite` keeps the partition of an emptied file, that a run of 32 rows is the shortest
detected one (30 can be), and that every file which extends or shortens a partition takes its position (only one can).

## Ported tests

| Former module of `tests/client` | Now |
|---|---|
| `test_grown_files`, `test_stored_copies`, `test_changed_logs`, `test_known_limits` | `test_file_versions.py`, `test_replacement_on_workers.py` |
| `test_worker_volumes`, `test_restored_files`, `test_unlisted_losses`, `test_unchecked_volumes`, `test_hidden_source_disks`, `test_withheld_removals`, and the lost disks of `test_imports` and `test_known_issues` | `test_replacement_on_workers.py`. The faults differed in inodes, times and markers, which no rule reads, so each state of the files is one case |
| `test_import_rebase`, `test_loss_during_import`, `test_loss_before_rebase` | `test_concurrent_imports.py` |
| `test_random_growth`, `test_random_replacements`, and the random restores | `test_import_model.py` |
| Digests of prefixes, partitions of earlier releases, logarithms of other CPUs and downloads of rows | `test_row_relations.py`, `tests/rows/test_row_identity.py`, `tests/client/datasets/test_duplicate_rows.py` |

## Deleted tests

Each asserted a behaviour that 0.4.0 withdraws.

| Withdrawn behaviour | Tests |
|---|---|
| `--on-workers --replace` deletes the partition of a removed or overwritten file. It now needs `--missing delete` or `--overwrite` | `test_window_of_one_file_slides`, `test_window_slides_after_metadata_changes`, `test_window_slides_next_to_an_ephemeral_import_directory`, `test_window_slides_after_only_its_own_disk_was_hidden`, `test_window_slides_at_each_import_after_a_worker_is_retired`, `test_window_slides_unless_the_bucket_was_emptied`, `test_refilled_window_slides_across_midnight`, `test_refilled_window_slides_in_any_write_order`, `test_each_wrapped_number_displaces_one_file`, `test_removal_after_an_intact_file_deletes_its_partition`, `test_file_that_expired_before_the_last_import_is_deleted_after_a_disk_loss`, `test_file_that_was_overwritten_in_place_is_deleted_after_a_disk_loss`, `test_owner_may_write_earlier_rows_back`, `test_expired_file_is_deleted_after_a_listing_without_proof`, `test_removal_during_the_last_walk_takes_effect_unless_a_disk_is_lost`, `test_removal_that_one_of_two_workers_withholds_takes_effect_unless_a_disk_is_lost`, `test_replacements_delete_exactly_what_the_owner_removed` |
| Markers and mount tables prove a removal | `test_partitions_are_kept_if_no_marker_can_be_written`, `test_unmounted_file_system_is_no_removal`, `test_lost_file_is_kept_after_a_listing_without_proof`, `test_first_listing_of_a_disk_is_evidence_after_a_concurrent_commit` |
| Equal files and prefixes under unrelated names are distinct | `test_file_that_still_exists_was_not_rotated`, `test_first_rows_of_an_existing_file_are_a_distinct_file`, `test_identical_file_does_not_stand_in_for_a_lost_one`, `test_related_paths_include_every_rotation`, the sites of `test_each_row_of_a_growing_log_is_stored_once` |
| One row under the path of a longer file on another worker is distinct. It is a prefix with an equal path | `test_equal_first_row_on_another_worker_is_no_copy` |
| Other rows under a stored path are added. That now needs `--append` | `test_reused_name_adds_a_partition`, `test_shorter_file_with_another_row_is_new` |
| A cut last row in compressed text replaces the complete one | `test_alternating_last_row_leaves_the_current_partition` |
| A plan is rebased after a conflict. Their results are still tested | The counts of plans in `test_plan_is_reused_after_unrelated_changes` and `test_reused_plan_keeps_the_partition_and_origin_of_a_concurrent_import` |
| A replacement keeps a concurrent import from outside its paths if that disk is lost | `test_repeated_replacement_keeps_a_concurrent_import_whose_disk_is_lost` |
| Clients of 0.2.0 may import | `test_delayed_addition_of_an_old_client_does_not_add_a_superseded_version` |
