# `evaluate --dataset` reported lost rows if the dataset was replaced meanwhile

**Found by** an independent model tester of the core. f43e12c has it too.

**Symptom.** Within seconds of `import --replace`, a running evaluation exited with 2 and "no server stores blob".

**Cause.** An evaluation holds no reference, so garbage collection deleted the former rows.

**Fix.** After a missing blob, the client reads the version and the dataset again. It names the one that was deleted, or starts again on the new
partitions. If they keep changing for the retry timeout, it exits with 4. A missing blob of an unchanged dataset is still reported.

While a server is down, a collected blob can look unavailable instead of missing (1 of 6 runs). The command exited with 4 after its
retry timeout. It now makes the same check then, for at most 1 s, so an outage without a replacement still ends at about `--retry-timeout`.

**Test.** `tests/client/models/test_concurrent_evaluation.py`.

**Cost.** The interrupted work is repeated.
