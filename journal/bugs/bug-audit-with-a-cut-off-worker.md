# An audit fails with one cut-off worker

**Found by** a model tester, on real processes.

**Symptom.** One of four workers sends heartbeats, but cannot reach the servers. `audit --on-workers` exits with status 4 after minutes, and advises
starting a server that is running.

**Cause.** `WorkerRunner._run_attempt` gives each split to its owner if that is live, so all three attempts choose the same worker.

**Fix.** A further attempt omits each worker whose split or shard has failed. The reads of a cut-off worker fail only after minutes, so every 5 s the client also
has each worker probe up to 8 servers and 8 other workers. After two probes in a row, it omits those that miss as many servers as a blob has replicas, and one end
of each broken link between workers, which another model tester showed to fail an audit too. A node that nobody reaches does not count, and the last attempt has no probes.

**Rejected.** Racing late splits, as `evaluate` does. At the target size, the last healthy worker takes 2.4 times the median, and a worker that audits has no
memory for the rows of a second split. The leader's probes of all links would also run during imports, whose congestion looks like broken links.

**Tests.** `tests/client/models/test_audit_with_cut_off_worker.py`, and `test_second_attempt_avoids_the_live_worker_whose_split_has_failed` in
`tests/client/models/test_audit_runners.py`.

**Cost.** Up to 17 small calls per worker, manifest and 5 s. A cut-off worker delays an audit by 15 s.
