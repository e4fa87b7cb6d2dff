# The arguments decide what an import deletes

## Problem

Up to 0.3.0, `--on-workers --replace` deleted a partition if its file was "provably" removed. The proof was a marker file on each disk, and a history of
inodes, modification times and volumes in the dataset. Growth, rotation and copies were inferred from names. Each inference had a counterexample, because
an ordinary change and a fault can leave the same disk:

| Scenario | Rows with status 0 | Expected |
|---|---|---|
| A restore omits the oldest file | 500 | 1,000 |
| A crash truncates a log, and its writer appends 5 rows | 605 | At least 1,000 |
| Two workers miss one import, and a file is corrected | 2,000 | 1,500 |
| One label is corrected, and the import is repeated | 1,800 | 900 |

A corrected file also became the newest partition, which changed `--half-life` and `--keep-last`.

## Decision

`protocol/import_decision.py` is one pure function of the stored partitions with their paths, the listed files, the [relations of their rows](row-identity.md)
and the options. `docs/operations.md` states its rules. `client/datasets/imports.py` lists, parses, calls it and commits. It caches descriptions by fingerprint and
partitions by content, so after a conflict it only decides again. All four scenarios are now refused with status 2.

| Choice | Alternative, and why not |
|---|---|
| An absent file inside the named paths is refused | One marker rule and an undo for 72 hours: in a prototype, 82 of 146 tests of removals lost rows with status 0, and retention breaks erasure |
| A path only ever causes a refusal, or selects what `--overwrite` replaces | Identity by path: an hourly import of a reused name would overwrite earlier hours |
| A partition has the paths of the last import that listed all its rows | All paths ever seen: `--overwrite` on a reused name would delete a file that had moved. Paths of shorter copies: overwriting one would delete the longer log |
| One path on two workers' disks names two files | One file: `--overwrite` with `b:logs/1` would delete the rows of a lost `a:logs/1` |
| After `--append` or `--missing keep`, the older partition no longer owns the path | Otherwise one `--overwrite` deletes every hour that had the name. Old records are converted likewise |
| A prefix counts once even with `--append` | A script that always passes `--append` would double each log that grows |
| `--overwrite` needs the path | With any shorter copy winning, naming a stale backup would delete rows |
| A path records the digest of its file | A recompressed log would be parsed again in every import |
| `--dry-run` uploads the new files, and garbage collection removes them | A prefix is checked against a stored block of the longer file |

`coordinator/maintenance/file_workers.py` stays. Without it, an import would omit the new files of an absent worker with status 0.

## Concurrency

A request is still stale after any change of its dataset. A `--replace` or `--overwrite` lists its files again if another import has committed since its
listing, which replaces three checks of returned, rotated and late files. Any import does if that one has reassigned a listed path. Deletions cause no new listing.

Continuous deletions could starve an import. Three mechanisms were considered, and only the last was built:

1. **Preconditions on the partitions involved.** The leader cannot tell a live request that a deletion has overtaken from an abandoned one. It would
   apply an abandoned import after a later `--keep-last`, which breaks the promise about delayed requests.
2. **The decision at the commit.** It has the same flaw without the staleness check. With the check, the import still races with each deletion, and its
   request is the larger one. Relations to concurrently added partitions also need reads, under the leader's lock.
3. **A queue for each dataset** (`coordinator/dataset_queue.py`). A stale command stays first for up to 3 s, so its second attempt has no competitor.
   The promise needs a message from the sender after the last other change, so any mechanism must delay the others for one round trip.

The queue replaces the rebaser, the clients' retry priority and the reservations for old clients, and also protects deletions from imports.
A sender that dies after a conflict delays its dataset for 3 s. A second attempt that takes longer, as with a slow listing, competes as before.

**Wrong guess.** At first every stale command stayed first. In 7 of 1,500 simulated seeds, a commit of 10 s left a backlog of requests whose senders had
timed out. Each cost 3 s, and a new one arrived every 2 s, so the queue never drained. After one unused timeout, the commands in the queue now get none.

## Measurements

1,344 local files of 300 rows, one worker, 4 cores of a shared machine. Three consecutive imports of each kind; the versions did not alternate.

| Seconds | 5937996 | Now |
|---|---|---|
| Unchanged `--replace` | 0.49, 0.56, 0.53 | 0.50, 0.54, 0.58 |
| 8 files enter and 8 leave | 0.79, 0.76, 0.80 | 0.75, 0.70, 0.83 |
| One file, while two threads delete partitions without a pause | 23.4, 2.4, 5.1 | 0.36, 0.48, 0.45 |
| Deletions that committed meanwhile | 817, 128, 373 | 5, 5, 5 |

## Withdrawn behaviour

Reproductions of earlier bugs now end with the refusal: a moved file whose disk is lost, a lost disk behind a `latest` link, a new disk that reuses all names,
a reverted disk, a rewritten file on nine workers, and lost files of partitions of release 0.2.0. With `--missing keep` they keep all rows. Two that slide
a window with `rm` need `--missing delete`.

The tests of markers, volume histories, restores and rebased plans asserted that an import keeps or deletes a partition by inference. Their scenarios are
in `tests/ingest`, and expect a refusal. These tests were deleted with their mechanisms:

- `test_new_imports_wait_for_a_retrying_import`, `test_priority_ends_with_the_renewals`, `test_blocked_retry_delays_other_imports_for_the_shorter_retry_timeout`
  and `test_retrying_import_precedes_changes_that_do_not_wait`: see `tests/coordinator/test_dataset_queue.py`.
- `test_search_among_equal_file_names_is_linear`, `test_former_name_may_have_more_or_fewer_directories`, `test_numbering_of_identical_files_is_linear` and
  `test_search_for_equal_rows_yields_to_the_event_loop`: see `test_decision_is_linear_in_the_file_count`.
- `test_old_replacements.py`, the conflict rules of old clients in the simulator, and the case of `test_competing_changes_need_few_attempts` without a plan.
