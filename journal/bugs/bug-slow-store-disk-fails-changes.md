# With SQLite, a slow store disk makes changes exceed the default retry timeout

**Found by** an independent model tester of operations, on real processes.

**Symptom.** With 3 s per `fsync` on the disk of the store and the server, a commit took 18 to 23 s, so `version pin`, `import` and `train`
exited with 4. Release 0.2.0 took 7 to 9 s. Nothing is lost.

**Cause.** A commit has three sequential store writes instead of one: the root's copy, the swap and the mark revisions. The mark's sync
precedes the last, and each write may wait for a lease renewal.

**Failed attempt.** Lease renewals yielded to a commit's consecutive writes. On real processes, a commit then took 15 s instead of 23 s, and `version pin`
still exited with 4, because four sequential syncs remain. With a second coordinator it also exited with 4, and a retry for 120 s had not ended when the
run was stopped after about a minute. The change was discarded.

**Rejected without a trial.** Renewals without a sync: a failed write-back of their frames would leave a hole in the log before later, acknowledged commits.
A separate file for the lease: coordinators of 0.2.0 would not see it during an upgrade.

**Open.** Each added write prevents a loss of acknowledged commits, and must precede the acknowledgement. Rarer renewals would let other
coordinators take the lease. The remedy is a higher `--retry-timeout`.

**Test.** `test_change_on_a_slow_store_disk_ends_within_the_default_retry_timeout` is expected to fail.

**Closed** by [one durability protocol](../one-durability-protocol.md).
