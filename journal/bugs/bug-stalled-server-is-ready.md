# A server with a stalled disk was ready

**Found by** an independent model tester of storage, on real processes.

**Symptom.** `/v1/ready` returned 200 after a write had taken over 30 s, although `status` showed the server as `unwritable`.

**Cause.** The readiness check tested only for a write error.

**Fix.** It also tests for a stalled write.

**Test.** `test_server_is_not_ready_while_its_disk_is_stalled`.

**Cost.** None.
