# A drained server on SQLite was refused after ten minutes

**Found by** an independent model tester of the storage fixes. The disk ids caused it, and no release has it.

**Symptom.** A server that was drained, stopped and erased could start within 600 s, but not later.

**Cause.** Once the leader had forgotten the server, it took it for undrained, and required its disk again.

**Fix.** A disk stays released as long as the root lists its node as drained. That costs nothing.

**Test.** `test_drained_server_without_replicas_can_start_empty_after_it_has_expired`.
