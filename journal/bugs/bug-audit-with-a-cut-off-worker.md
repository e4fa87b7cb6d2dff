# An audit fails with one cut-off worker

**Found by** a model tester, on real processes.

**Symptom.** One of four workers sends heartbeats, but cannot reach the servers. `audit --on-workers` exits with status 4 after minutes, and advises
starting a server that is running.

**Cause.** `WorkerRunner._run_attempt` gives each split to its owner if that is live, so all three attempts choose the same worker.

**Open.** `test_audit_continues_without_one_of_four_workers` in `tests/client/models/test_known_issues.py` is expected to fail. It runs in the
simulator, and passes if the worker is killed instead.
