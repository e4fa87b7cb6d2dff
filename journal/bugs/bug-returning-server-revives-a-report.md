# A drain was reported complete after a server had been removed and had returned

**Found by** a review of the code, and reproduced by the test.

**Symptom.** With SQLite, server A was drained. During one scan, B was paused, declared lost, and resumed. A commit in between stored
its root on A only, and `under_replicated_blobs` was 0 until the next scan.

**Cause.** A report holds while the server states equal those at the start of its scan, and they were equal again.

**Fix.** The states include the number of servers that the leader has removed.

**Test.** `test_report_is_void_if_a_server_is_removed_and_returns_during_a_scan`.

**Cost.** One more scan in that case.
