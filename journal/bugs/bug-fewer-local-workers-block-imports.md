# Imports on workers failed after a local cluster started with fewer workers

**Found by** an independent model tester of operations, at aba9e37. f43e12c has the bug too.

**Symptom.** After `cluster start` with a lower `--workers`, `import --on-workers` exited with 4: "drain the worker".

**Cause.** The start removed the worker from the layout, but the leader still listed it as absent.

**Fix.** The layout records removed workers, and each start drains them. When a higher count brings one back, its drain ends.
A worker that 0.2.0 has removed still needs `dualgap node drain`.

**Test.** `test_lower_worker_count_drains_workers_until_they_return`.

**Cost.** One commit for each removed or returned worker, and an optional field in `cluster.json`.
