# An import on workers failed for a worker that was drained and stopped just before

**Found by** an independent model tester of operations. f43e12c has it too.

**Symptom.** It retried for 15 s, exited with 4, and advised to drain the worker.

**Cause.** A drained worker is listed until its heartbeat expires, and the retries never read the status again.

**Fix.** After a failed listing with a drained worker, the import reads the status, and lists again if fewer workers remain.

**Test.** `tests/client/datasets/test_stopped_drained_worker.py`.

**Cost.** Such an import still waits for one `--retry-timeout`.
