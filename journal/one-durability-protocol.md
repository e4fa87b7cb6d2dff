# One durability protocol for etcd and SQLite

## The problem

With etcd, witnesses vote on each root pointer. With SQLite, the store was authoritative, and five mechanisms tried to notice when it was wrong:
marks that a commit might skip, their revisions in the store, disk ids, a list of awaited servers, and releases of drained disks. Root copies were a sixth.
They were checked at a start, and each had a counterexample. Four lost acknowledged commits:
[an old store beside read-only](bugs/bug-old-store-omits-an-undrain.md) or [corrupt marks](bugs/bug-io-errors-at-a-start-hide-the-marks.md),
[a store replaced under a coordinator](bugs/bug-store-replaced-under-a-coordinator.md), [a store of another branch](bugs/bug-store-of-another-branch-is-served.md), and
[a root without a copy](bugs/bug-declare-lost-cannot-recover-the-root.md). A commit took six syncs.

## The options

Only the last was built. The others were rejected on paper, from the existing tests' scenarios.

| Design | Removes the class | One, two, many servers | A stalled or stopped server |
|---|---|---|---|
| The root with its blobs, in one directory | Only for one server. Nothing notices a directory that is replaced under running nodes | A local cluster has up to a quarter as many servers as cores, each with its own packs. They would share a store, and old data would move | Unchanged |
| Majority of witnesses, as with etcd | An empty server catches up and receives the only copy of new blobs, so disk ids would stay | No majority survives a fault with one or two | Blocks with two |
| Every server must vote | Yes | Yes | Blocks all commits until a drain, which is a commit |
| Every server must answer, and one must vote | Yes | Yes | A stalled one is skipped. A stopped one blocks even `status` |
| **Every witness must vote, and the leader omits those that cannot** | Yes | Yes | Delays one commit by 2 s, instead of each |

The choice is Paxos with flexible quorums, as in Kafka's in-sync replicas. The first phase needs all witnesses, so one vote of an old witness decides a record.
The leader that holds those promises derives a successor without the silent ones. It reuses the register, the ballots, the epochs and the restore from marks.
`is_unanimous` selects the quorum, and replaces the catch-up by one comparison: a witness accepts only a record that continues its mark.

- An omitted server stays in the record as lagging, with the revision that it has stored. That one list replaces the disk ids, the mark revisions, the releases and the awaited servers.
- A witness whose disk fails promises from memory. Otherwise no leader could be elected beside it. Losing that promise matters only if the witness also
  restarts, the store rolls back, and a deposed leader still runs.
- The mark is in `blobs/` only, so packs and mark are copied together.
- The root's content is in the stored value, so one swap writes both. It is not in `RootRecord`, which every read sends to all witnesses.
- A server that lacks only the last record looks like one that crashed before its vote. So an idle leader commits one more record within a second.
- The store id still hashes the inode. An id in the database would be equal in a copy.

## Measurements

Five cores of a machine whose other cores were busy. Old is 5937996; the runs alternated. The new code includes other changes of this release.

| | Old | New |
|---|---|---|
| Syncs of 100 commits, one server (`strace`) | 100 packs, 200 marks, 309 store | 100 packs, 100 marks |
| Syncs of an idle cluster in 5 s | 22 | 2 |
| `drain_node`, default cluster (one server), ms | 9.3, 8.7, 9.0, 7.6 | 8.3, 7.3, 7.0, 6.4 |
| The same with four servers | 8.1, 8.7, 10.0 | 8.2, 7.9, 8.0 |
| Median of five jobs on 100,000 rows, default cluster, s | 0.368, 0.353, 0.351, 0.315 | 0.319, 0.327, 0.328, 0.288 |
| The same with four servers | 0.290, 0.325, 0.329 | 0.316, 0.298, 0.323 |
| `cluster start`, default, s | 1.24, 1.47, 1.34, 1.27 | 1.40, 1.56, 1.30, 1.19 |

The source lost only about 130 lines, not the 1,100 that a review had estimated: the five deleted modules had 486, but the migration needs 165, and omitting witnesses about 200.

## What it costs

- The last witness cannot be omitted, so an only server with a read-only disk must be copied instead of drained. That is the first bug above: if it could miss
  a commit, it would later confirm an old store. The two requirements exclude each other.
- If a server and the leader stop within the same second, the next leader waits for that server. The old shortcut, trusting any server that had seen a commit since its start, was the second bug.
- A drained server may start with any disk from its drain on, not only once its blobs have moved. It receives no new blobs, and those that it lacks count as missing.
- Unreadable marks end the server, where it used to wait. So does one corrupt mark file of a lagging server. `declare-lost` admits it again with its blobs.
- A root that grows by more than the file's reserve cannot be committed on a full store disk. It used to be committed without a copy.
- A server with a mark waits at an empty SQLite file instead of exiting, because a leader can restore that.

## Wrong guesses

- Marks of 0.3.0 carry generations, which voided every vote of a witness that no longer catches up. The simulated migration passed; the real fixture found it.
- Adding witnesses once a second left a new server's blobs unprotected meanwhile. A commit now fails unless every server with one of its blobs is in the record.
- The report of a finished drain waited for the outgoing witnesses, which a unanimous change keeps until the next commit.
- Accepting an empty store also admitted the directory of an etcd server. Only a unanimous mark may restore a SQLite file.

## Tests

The extension `single_replica` of the simulator adds rollbacks, read-only disks and unmounted disks, and `test_single_replica.py` shows that it detects two broken rules.
Seven of its first 1,500 seeds made no progress, because abandoned imports each held the dataset's queue for 3 s; they passed without that delay.

The old scenarios were ported. Where they expected the refusal of an old store, they now expect its restore. These asserted withdrawn behaviour, and were deleted:

- `test_old_store_without_its_root_is_served_once_all_marks_are_deleted`, and the case `deleted_marks` of `test_current_packs_refuse_an_old_store_with_old_marks`.
- `test_first_root_of_a_term_has_a_copy_in_a_store_with_space_for_two`, `test_mark_that_is_saved_after_a_failed_load_is_the_newest`, and the case of a late release in
  `test_drain_of_the_last_server_requires_the_disk_with_its_root`: their mechanisms are gone.
- `test_recovered_commit_is_synced_before_it_is_read`: the store may now lose its last transactions.

`test_only_server_is_drained_after_its_disk_has_become_read_only` now drains one of two servers.

## The fault model

Four known issues need old or empty disks on a majority, a disk that cannot record its failure, or a false declaration. No protocol distinguishes those from a
restore or a new cluster. They are now the limits in `docs/storage.md`, and keep their expected failures.

## Earlier reproductions

The reproductions of 0.2.0's storage, operations and history bugs were run on real processes. Two rolling upgrades are obsolete, because an upgrade now stops all nodes.
Two replacements of an earlier release's partitions are now refused by the import rules. A `declare-lost` after a rollback still loses a commit, outside the fault model.
1,500 seeds pass with and without `single_replica`.
