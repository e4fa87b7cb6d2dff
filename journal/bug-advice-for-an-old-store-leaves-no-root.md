# The advice for accepting an old SQLite file left the cluster without a leader

**Found by** an independent model tester of operations, on real processes.

**Symptom.** A server refused a store that was a minute old, and advised to delete its marks. After that, every election ended with "no server has Root".

**Cause.** The server had collected the old root, and the store's copy is read only after a declaration of loss.

**Fix.** The advice begins with `node declare-lost`, which is accepted because the server has exited. The error for a missing root names this case too.

**Rejected.** Reading the copy automatically: if a server has lost its marks by accident, only the missing root keeps an old store from collecting later commits.

**Test.** `test_advice_for_an_old_store_recovers_a_root_that_was_collected`.

**Cost.** None.
