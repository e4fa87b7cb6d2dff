# An upgrade from 0.1.0 failed every active job

**Found by** an independent model tester of operations. The test of the fix found the second cause.

**Symptom.** Running and queued jobs failed with "repeated error on worker-N: malformed PullModel" once their server was
upgraded, or with "malformed LoadBlocks" once the leader was.

**Cause.** The messages of a round changed after 0.1.0. A new server refused those of an old worker as invalid input,
which a leader takes for a permanent error. An old worker refuses those of a new leader in the same way.

**Fix.** A node answers a malformed request that only nodes may send with `UnknownRequestError`, which every release
retries. A node's identity states the record version that it reads, and the leader counts no error of an older worker
against the job. The job waits until the workers are upgraded.

**Test.** `test_upgrade_keeps_data_jobs_and_clients` in `tests/compatibility/test_rolling_upgrade.py` runs the programs of
3a6c01a and f43e12c, and upgrades one node at a time with a running and a queued job. It failed for each cause.

**Cost.** One optional field in heartbeats and registrations.

**Remaining limits.** A job of 0.1.0 starts again on the same rows, because its solver state has another form. Its clients
cannot import, evaluate or audit, and a downgrade is a restore: released programs cannot read later formats. These are
documented, and none loses data.
