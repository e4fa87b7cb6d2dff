# A server ran with a copy of its metadata store

**Found by** the author of `cluster-identity.md`, and reproduced in the simulator. It had become an assumption in the manual.

**Symptom.** A server joined a copy of its SQLite file, or a copy of its etcd cluster if `marks/cluster-id` was lost or corrupt.
That history could collect its blobs, and nothing noticed when it returned.

**Cause.** A copy has the same cluster id. SQLite's store id may change with a move, and etcd's was stored only once.

**Fix.** With SQLite, a copy that lacks a commit is refused by the server's mark, and one whose own server has started by the
disk id (`bug-empty-sqlite-server-takes-the-root.md`). A copy that is still identical is a move. Once it has had a leader, the
server refuses the original, and until then it can return. With etcd, the name of the file `marks/store-ID` repeats the store
id. A server changes it only if `marks/cluster-id` was deleted and the new etcd does not know its node id, as in the procedure
for new member addresses.

**Tests.** `test_server_without_replicas_refuses_the_store_of_a_copy_that_has_run`,
`test_only_one_copy_of_a_store_without_replicas_continues` and `test_server_without_an_intact_cluster_file_refuses_a_copy_of_etcd`.

**A failed attempt** deleted the earlier disk id at once. A server that was started with a copy by mistake could then not return.

**Cost.** One more empty file per server.
