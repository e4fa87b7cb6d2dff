# With SQLite, some failures of servers stop reads or commits

**Found by** model testers of release 0.4.0, and in the design of [one durability protocol](../one-durability-protocol.md). None loses data or gives a wrong answer. All four remain open.

| Outage | Cause | Attempt |
|---|---|---|
| Reads fail if the disks of all witnesses fail between a commit's swap and its votes | The stored record has no vote, and cannot get one | `read_unanimous_parent` can return the parent if it omits the comparison of the pointers. The test below then passes. But the simulator takes the swap for the commit, and [rejected 2 of 700 seeds](../promise_check_0.4.0.md) with that change. Its rule was kept. Not built: serving a read only if both roots give the same answer, which satisfies that rule too |
| A new leader waits for a server that stopped together with the old one | The old leader may have made that server the only witness, and a power loss may have removed that change from the store. The new leader would see the same store and the same votes in both cases | None is possible while an old store must be detected: continuing would discard acknowledged commits in the second case. `declare-lost` is the operator's way to exclude it |
| An only server with a read-only disk cannot be drained | It cannot record its successor, so it would later confirm an old store | Likewise. Copying its directory works |
| A root that outgrows the file's reserve cannot be committed on a full store disk | The store holds a copy of the root | None. Committing without the copy was the behaviour before 0.4.0 |

**Tests.** `test_reads_continue_after_the_only_disk_has_become_read_only` and `test_new_leader_commits_without_a_stopped_server` in `tests/consensus/test_known_unanimous_issues.py` are expected to fail with their triggers.
The other two have no such test: refusing is their intended behaviour.
