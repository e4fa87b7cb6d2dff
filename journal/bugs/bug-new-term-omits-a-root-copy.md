# On a full SQLite store, the first root of a term had no copy

**Found by** a check of the README's condition for a missing root copy, and shown in the simulator. It was not tried on real processes.

**Symptom.** A leader was elected while the store's disk was full. If the root's server was lost before the next commit, no leader
was elected after `declare-lost`, although the root had not grown.

**Cause.** A term's first copy has a new key, so three copies must fit. Without `posix_fallocate`, a third of 60 KiB did, and one of 70 KiB did not.
In the same measurement, two copies of 2 to 200 KiB could grow by 33 to 36 KiB.

**Fix.** If that copy was refused, the leader writes it again after it has deleted those of earlier terms, before it serves a request.

**Test.** `test_first_root_of_a_term_has_a_copy_in_a_store_with_space_for_two`.

**Cost.** One store write after a refused one. Between the swap and that write, the root has no copy
([open](bug-declare-lost-cannot-recover-the-root.md)).
