# A reader was stale after a fork from C

**Found by** an independent model tester of the certificate fixes.

**Symptom.** In the child of libc's `fork`, a `ModelReader` kept its old version with `last_error=None`, and
`refresh_model` never returned.

**Cause.** Only Python's fork handlers detected a fork. For the same reason an inherited `Client` hung instead of
raising, and the child's exit stopped the estimators' shared cluster.

**Fix.** All three compare the process id. At its first use in such a child, a reader sets `last_error` and polls at
once.

**Test.** The three tests with `native_fork` in their names in `tests/client/session/test_forked_processes.py`.

**Cost.** One `getpid` per call. `last_error` is read-only. The child's first calls use the inherited model, with
`last_error` set.
