# An import on workers failed for a drained, stopped worker if its replacement joined meanwhile

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** It exited with 4 after 15 s, and advised to drain the drained worker.

**Cause.** The [earlier fix](bug-import-waits-for-a-drained-worker.md) compared the numbers of workers.

**Fix.** The import lists again if any listed node id is gone.

**Test.** `tests/client/datasets/test_stopped_drained_worker.py`.

**Cost.** None.
