# A corrupt root stopped a SQLite cluster, although the store had a copy

**Found by** an independent model tester of operations, on real processes.

**Symptom.** One corrupt byte in the newest root stopped the cluster at its next start. The error advised only a restore, and
`declare-lost` was refused, because the server answered.

**Cause.** The store's copy of the root was read only after a declaration of loss, since a missing root could also mean that the store is old.

**Failed attempt.** The error advised to stop a server, declare it lost, and start it with its disk. An independent model tester of storage showed the harm with
two servers: the declaration unregisters the server, so active jobs failed, and the records of finished jobs were deleted, before it returned.

**Fix.** The copy is read whenever all servers report that they lack the root. The marks refuse an old store, and are [compared again](bug-old-store-is-served-beside-a-running-server.md) before that read.
To replace the guard of a missing root, a server now refuses an old store also if only `blobs/` still has a mark.

**Test.** `test_cluster_continues_from_the_copy_of_a_corrupt_root`, and for the guard, `test_old_store_without_its_root_is_served_once_all_marks_are_deleted`.

**Cost.** Accepting an old store takes the deletion of four files instead of two.
