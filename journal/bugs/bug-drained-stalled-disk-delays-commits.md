# With SQLite, a drained server's stalled disk delayed every commit

**Found by** an independent model tester of operations, as a lead at b5d6df8.

**Symptom.** A job of 1 s took 15 s, also after the server's drain was complete.

**Cause.** Each commit waited 2 s for every live server to store its mark.

**Fix.** A commit omits an unwritable server whose drain is complete. No start waits for such a server or depends on its mark.
Until then the delay remains, because that mark may be the one that refuses an old copy of the store.

If its reads hang too, the drain cannot move the only copies. With etcd it completes, but each pass that selects that server as a source
waits 15 s for it. That is unchanged, because varying the source is what lets a repair pass a broken link.

**Test.** `test_unreplicated_commit_does_not_wait_for_the_stalled_disk_of_a_drained_server`.

**Cost.** One set of server ids per commit, and no further request.

**Open.** Both delays. `test_unreplicated_commit_does_not_wait_for_a_stalled_disk` and `test_drain_does_not_wait_for_a_source_with_a_stalled_disk`
are expected to fail. No fix was tried: the leader cannot tell a stalled server from a nearly full one, whose marks and reads succeed and may be needed.

**Closed for SQLite** by [one durability protocol](../one-durability-protocol.md).

**Closed for repair passes.** A copy now has two sources: a writable holder and, if that fails, an unwritable one. The leader thus need not tell a stalled server from a full one, and a repair still passes a broken link.
A server with a stalled write also answers a deletion without waiting for its compaction, which had delayed each pass with garbage by the same 15 s. The test above passes, as do
`test_unwritable_source_is_used_if_the_target_reaches_no_other` and `test_collection_does_not_wait_for_a_stalled_disk`. A pass can still wait during the 30 s until a write counts as stalled, and for a blob that has no writable holder.
The cost is that a full server no longer shares the reads of a repair.
