# Removed files stayed in a window for ever

**Found by** an independent model tester of commands. The case of one file per worker was recorded as a limit.

**Symptom.** After `chmod`, `touch` or a new node id, or with one file per worker, `import --on-workers --replace` kept old partitions.

**Cause.** A disk was recognized only by a file with the fingerprint and worker of its first import.

**Fix.** The marker and the updated origins of [bug-replacement-deletes-lost-files.md](bug-replacement-deletes-lost-files.md), which has
the cost. If none of a file's workers is listed, every worker is asked about it, and the one with the marker answers.

**Tests.** `test_window_*` and `test_worker_with_the_address_and_disk_of_another` in `tests/client/test_worker_volumes.py`.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
