# Restarted nodes were killed if Python had last started the cluster

**Found by** an independent model tester of operations, at b5d6df8. f43e12c has it too, but no recovery depended on it.

**Symptom.** After a program's `LocalCluster.start`, `cluster restart coordinator-0` exited with 0, and the node was killed
0.2 s later. The documented `declare-lost` of a SQLite server could therefore not run.

**Cause.** `cluster.json` still named the exited program as the owner, and the launcher kills the nodes of an exited owner.

**Fix.** A restart removes an owner that has exited, so the nodes are detached.

**Test.** `test_nodes_restart_after_the_owner_has_exited` in `tests/cluster/test_restart.py`.

**Cost.** None.
