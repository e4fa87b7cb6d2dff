# The error for a corrupt root named no remedy

**Found by** an independent model tester of operations, on real processes.

**Symptom.** With SQLite, one corrupt byte in the newest root stopped the cluster at its next start. The error advised only a restore, and
`declare-lost` was refused, because the server answered.

**Cause.** The store's copy of the root is read only after a declaration of loss ([why](bug-declare-lost-cannot-recover-the-root.md)).

**Fix.** The error and docs/storage.md give the steps: stop a server, declare it lost, and start it with its disk. Recovery is still not automatic.

**Test.** `test_error_for_a_corrupt_root_names_its_remedy`.

**Cost.** None.
