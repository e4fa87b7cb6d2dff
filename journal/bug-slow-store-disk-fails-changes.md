# With SQLite, a slow store disk makes changes exceed the default retry timeout

**Found by** an independent model tester of operations, on real processes.

**Symptom.** With 3 s per `fsync` on the disk of the store and the server, a commit took 18 to 23 s, so `version pin`, `import` and `train`
exited with 4. Release 0.2.0 took 7 to 9 s. Nothing is lost.

**Cause.** A commit has three sequential store writes instead of one: the root's copy, the swap and the mark revisions. The mark's sync
precedes the last, and each write may wait for a lease renewal.

**Open.** No fix was tried. Each added write prevents a loss of acknowledged commits, and must precede the acknowledgement. Rarer renewals would let other
coordinators take the lease. The remedy is a higher `--retry-timeout`.

**Test.** `test_change_on_a_slow_store_disk_ends_within_the_default_retry_timeout` is expected to fail.
