# A SQLite store that is replaced under a running coordinator is accepted

**Found by** a developer, in the simulator, while fixing [the case of a restarted coordinator](bug-old-store-is-served-beside-a-running-server.md).

**Symptom.** If the servers still have the old store's root, a running coordinator reads it. By the code, it also commits, until the servers' next check of the store.

**Cause.** A coordinator compares the marks with the store only at its start, and if the root is missing. By the code, that first check also passes if a running server
has missed the later commits, and those that have them do not answer.

**Open.** No fix was tried. Reads would need a call to the servers each. Refusing only the acknowledgement does not protect the marks, since each attempt raises the store's revision.

**Test.** One case of `test_old_store_is_refused_beside_a_running_server` is expected to fail.

**Closed** by [one durability protocol](../one-durability-protocol.md).
