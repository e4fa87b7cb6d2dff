# A server that waits for unreadable marks is reported as stopped

**Found by** an independent model tester of storage, on real processes.

**Symptom.** All nodes of a SQLite cluster restarted while one of its two servers had read errors. That server waited, as documented. But every command,
including `status`, advised starting it or declaring it lost, and `declare-lost` was accepted although it ran. Only its log and `/v1/ready` named the read errors.
Before 13cb09f, the clients' error named them, and the declaration was refused.

**Cause.** `verify_history` raises before the server admits callers, and `admit_caller` reports only errors of the store.
`require_current_store` and `release_lost_disk` take that refusal for a stopped server.

**Open.** No fix was tried, because the release was frozen.

**Test.** Both cases of `test_server_with_unreadable_marks_is_not_reported_as_stopped` are expected to fail.

**Closed** by [one durability protocol](../one-durability-protocol.md).
