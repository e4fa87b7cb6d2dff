# The drain of the last server could store its root on a released disk

**Found by** an independent model tester of storage, on real processes.

**Symptom.** With SQLite, the commit that drained the second of two servers stored its root on the first. After a crash, that server was accepted
with an empty directory, and then refused with its disk.

**Cause.** A commit places its blobs by the drains of the new root, but revoked releases only if the old root had drained all servers.

**Fix.** It also revokes them if the new root does. A scan may release a disk until the swap, so the revocation is repeated after it with another nonce.

**Test.** `test_drain_of_the_last_server_requires_the_disk_with_its_root`.

**Cost.** Up to two store writes for each drained server, once.
