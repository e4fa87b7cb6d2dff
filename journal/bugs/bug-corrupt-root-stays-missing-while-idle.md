# A corrupt root counts as a missing blob until the next change

**Found by** an independent model tester of storage, on real processes.

**Symptom.** With SQLite, the newest root of an idle cluster was corrupt, and only the server restarted. Reads worked, but `missing_blobs` stayed at 1.

**Cause.** The store's copy is only read. Only a commit stores another root.

**Open.** No fix was tried. Any change, or a restart of the leader, ends it.

**Test.** `test_idle_leader_replaces_a_corrupt_root` is expected to fail.

**Closed** by [one durability protocol](../one-durability-protocol.md).
