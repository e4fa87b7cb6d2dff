# A SQLite store of another branch is served beside a running server

**Found by** an independent model tester of storage, on real processes.

**Symptom.** A backup was restored completely, and a dataset was imported. Then only the store of a later backup was put back, while the server ran,
and the coordinator was started. The cluster served the discarded branch, without the acknowledged dataset. It acknowledged changes, which overwrote
the server's marks, so the server refused the right store afterwards. A server that is stopped before the replacement refuses the wrong store.

**Cause.** `RootRecord.is_missing_from` takes every mark with a lower revision for an ancestor, so `require_stored_marks` and `require_all_marks` pass,
and the coordinator reads the store's copy of the root. This came with ead0aa3, before which the error was "no server has Root".
[The fix for an old store](bug-old-store-is-served-beside-a-running-server.md) covers only stores whose revision is not higher than the mark's.

**Open.** No fix was tried, because the release was frozen. ead0aa3 stays, because [the bug that it fixed](bug-corrupt-root-has-no-remedy.md),
a permanent outage after one corrupt byte, needs no operator mistake. The tester's idea is untested: also compare each reply with the store's
mark revisions, as a starting server does in `is_mark_outdated`.

**Test.** One case of `test_store_of_another_branch_is_refused` is expected to fail.

**Closed** by [one durability protocol](../one-durability-protocol.md).
