# A worker exited when its cache directory was deleted

**Found by** an independent model tester of the clients.

**Symptom.** The worker exited with `FileNotFoundError` at its next heartbeat.

**Cause.** Each heartbeat reads the free space of that directory, and nothing handled the error.

**Fix.** The worker creates the directory again, and reports no free space after any other disk error.

**Test.** `test_worker_recreates_a_deleted_cache_directory` in `tests/cluster/test_machine_resources.py`.

**Cost.** One `mkdir` call per heartbeat.
