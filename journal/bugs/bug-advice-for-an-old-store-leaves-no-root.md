# The advice for accepting an old SQLite file left the cluster without a leader

**Found by** an independent model tester of operations, on real processes.

**Symptom.** A server refused a store that was a minute old, and advised to delete its marks. After that, every election ended with "no server has Root".

**Cause.** The server had collected the old root, and the store's copy was read only after a declaration of loss.

**Fix.** [The copy is now read if all servers lack the root](bug-corrupt-root-has-no-remedy.md), and the advice includes the marks in `blobs/`.

**Failed attempt.** Advising `declare-lost` first worked, but lets the other servers treat intact blobs as lost until that server starts.

**Test.** `test_old_store_without_its_root_is_served_once_all_marks_are_deleted`.

**Cost.** None.
