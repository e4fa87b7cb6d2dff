# Cluster identity

## Problem

Nodes found each other by address alone. A copied cluster directory joined its original and lost acknowledged
imports, and only `cluster start` had a patch. Before this change all four tests of
`tests/cluster/test_cluster_identity.py` failed. In one, a `ModelReader` loaded another cluster's model.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A random id in the store, which each node copies | A copy has the same id, so it misses the bug that had occurred |
| A node with an id writes it to an empty store | Three new servers could then start a new root under the old id, and collect the old server's blobs. The id must belong to the chain of roots |
| Accept a caller only if its incarnation is registered in the receiver's store | One lookup per pair of nodes, and a copy of a running cluster has valid incarnations |
| **Each request carries `STORE_ID-CLUSTER_ID`** | 35 bytes and one string comparison per request; one more call when a client starts |

The cluster id is a field of the root record, so the high-water mark restores it. The store id is not stored in the
store, or a copy would have it: it is etcd's own cluster id, or a hash of the SQLite file's path and inode.

Duplicates of a node have the right tag. They are found by calling the previous address of the node id, at
registration and when the leader sees another identity. A write counts acknowledgements by the node id in the reply.

## Wrong guesses and bugs on the way

- That a server may accept any empty etcd, because that is how lost etcd data is recovered. One holder and two empty
  servers with its peers' ids then restored the cluster in the new etcd, under the same cluster id. When the holder
  returned, its mark had the higher revision and replaced the original's root
  (`test_holder_does_not_fork_its_cluster_into_an_empty_store`). A server now also stores etcd's id, which survives
  erasing all members because etcd derives it from their addresses.
- That a node without an id can take it from any caller. A `ModelReader` of an erased cluster would bind the new
  cluster's nodes. The store must confirm the id.
- The HTTP parameter was first called `cluster`, which the dashboard already sends. Its browser test caught that.
- A swap compares encoded records, so a new field with a default would have made every swap on an existing store
  fail. The empty id is not encoded.

## Not detected

- A server directory that has no id yet (never started by this version, or its id file is corrupt) joins any cluster.
- With SQLite, the original server directory started with a *copy* of its own store, while the copy's server is
  stopped. That cannot be told from a store that was moved.
- A duplicate that takes over from a silent mark holder can vote and then disappear, while the original never
  restarts and so never catches up. Losing a commit needs an etcd rollback as well.
