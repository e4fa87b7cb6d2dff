# The first servers decided the history after a loss of etcd

**Found by** independent model testers of the operator's tools and of the storage fixes.

**Symptom.** All metadata members started empty, and three empty servers registered before any old one. The cluster was ready without its
datasets and models, and acknowledged imports. The old servers exited with status 2. Servers of a history that a restore had discarded
did the same, as did a stale former witness with erased peers after a rollback of etcd.

**Cause.** Only servers and etcd stored anything about the cluster, so no running node knew of the absent servers.

**Fix.** Each coordinator stores a marked record whenever the witnesses change (`consensus/known_record.py`): the leader at once, and a
follower within 10 s. Before a leader fills an empty etcd, or a witness votes although most of its peers have no mark, it asks all running
coordinators. It waits until a majority of the witnesses that each one knows, or of their successors, answers. No cluster is created while a
coordinator knows another. The record only delays the decision, which the marks still make: backups omit it, so it may be of a discarded history.

**Tests.** `test_empty_servers_that_start_first_after_a_loss_of_etcd_keep_the_history`, `test_new_cluster_requires_coordinators_that_know_no_other`,
`test_discarded_servers_that_start_first_after_a_loss_of_etcd_keep_the_restore` and `test_stale_witness_and_erased_peers_do_not_confirm_a_rollback`.

**Rejected.** A delay before the first root only moves the limit. A command that creates a cluster would stop every documented deployment
from starting. A new cluster that yields to returning servers has already answered that the models do not exist.

**Cost.** One sync per coordinator and change of the witnesses, and one quorum read every 10 s. A recovery takes 1 s longer if a coordinator is silent.
A coordinator's directory must be emptied before it creates another cluster, and if it delays a recovery because it was down while most
witnesses were replaced. The error says so.

**What remains.** If every running coordinator has an empty directory too, all running nodes have the bytes and options of a first start, or
of an ordinary recovery, which must succeed. The same holds if all of them were down since before the restore or the change of witnesses.
The first test is expected to fail with an empty coordinator. The current servers then exit with their data intact: stop all nodes, empty the
members, the coordinators and the other servers, and start the current servers first. What was acknowledged in between is lost.
