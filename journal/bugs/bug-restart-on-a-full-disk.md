# A restart on a full disk left a node that no command could stop

**Found by** an independent model tester of operations, at b5d6df8. f43e12c has it too.

**Symptom.** `cluster restart` failed, but the node ran. `cluster stop` reported success without stopping it, and every
`cluster start` then failed because the node's directory was in use.

**Cause.** The launcher forked detached nodes before it wrote their process ids, and left them running if that write failed.

**Fix.** The launcher kills the nodes that it cannot record. A restart writes the layout before it kills a node, so that a
full disk leaves the server running, and deletions can still free space.

**Tests.** `test_launcher_kills_nodes_that_it_cannot_record` and
`test_restart_kills_no_node_if_the_layout_cannot_be_written` in `tests/cluster/test_restart.py`.

**Cost.** One more write of `cluster.json` for each restart.
