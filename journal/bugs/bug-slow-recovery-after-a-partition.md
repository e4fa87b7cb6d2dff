# Recovery after a partition took 31 s

**Found by** a model tester, [twice](../promise_check_0.4.0.md), without a cause. Commits resumed, but the status reported full replication late.

**Cause.** The interval between scans of the blobs was ten times the last scan's duration, so one listing that timed out after 3 s delayed the next scan by 30 s.

**Fix.** Release 0.4.0 [has it](../partial-partitions.md): while a scan is not clean, the interval grows only with the time since the last clean one. That this was the cause had not been shown on real processes.
It now has, with four workers, concurrent clients, and partitions of the leader, of a minority and of random links:

| Code | Partitions | Recoveries over 11 s | Longest |
|---|---|---|---|
| Without that rule, etcd with TLS | 15 | 5 | 32.9 s |
| With it, etcd with TLS | 15 | 0 | 6.7 s |
| With it, SQLite, also with partitions of workers | 24 | 0 | 1.9 s |

**Test.** `test_scan_that_timed_out_is_repeated_soon`.
