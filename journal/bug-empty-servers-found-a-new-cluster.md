# Three empty servers create a new cluster during a recovery (open)

Found by an independent model tester of the operator's tools.

**Symptom.** All metadata members start empty, and three empty servers register before any old one. The cluster is ready without its
datasets and models, and acknowledges imports. The old servers exit with status 2, and keep their blobs.

**Cause.** A coordinator creates a cluster once three registered servers are all empty.

**Why it is open.** Every running node has an empty disk and the options of a first start, so no node can tell this from a new cluster,
which must become ready. Two remedies were considered:

- A delay before the first root only moves the limit, because the old servers can start at any later time.
- An explicit command or option that creates a cluster would close it, but would stop every documented deployment from starting.

The recovery procedure now says to start old servers first. After the mistake, stop all nodes, empty the members and the added servers,
and repeat the procedure; what the new cluster acknowledged is lost.

**Test.** `test_empty_servers_that_start_first_after_a_loss_of_etcd_keep_the_history` in `tests/node/test_restored_history.py`, expected to fail with three servers.
