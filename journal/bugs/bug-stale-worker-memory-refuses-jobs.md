# Admission used the memory that a worker had at its first start

**Found by** an independent model tester of operations, before any release had the bug.

**Symptom.** A worker's memory limit was raised. After any later restart of the cluster, a job that was submitted before the worker's
first heartbeat was refused with the former size.

**Cause.** The leader rewrote a worker's registration only if its address had changed.

**Fix.** It does so if any field but the incarnation has changed, which also covers the zone, the import directory and the record version.

**Test.** `tests/node/test_worker_registration.py`.

**Cost.** One metadata write per worker whose settings change.
