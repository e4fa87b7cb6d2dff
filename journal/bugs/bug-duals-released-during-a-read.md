# An attempt fails with a KeyError while memory is short

**Found by** a model tester, once on real processes, after two workers were killed.

**Symptom.** `RowStore.get_duals` raised a `KeyError`, which counts as an internal error of the job.

**Cause.** It listed the missing duals once. While it read them, a load that lacked memory released others. The test reproduces the same exception that way; the original run was not repeated.

**Fix.** `load_duals` repeats until none is missing.

**Test.** `tests/worker/test_dual_reads.py`.

**Cost.** One more comparison of the groups' keys after each read of duals.
