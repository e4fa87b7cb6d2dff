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

## Three more attempts

Each was prototyped in the simulator, as a condition on the choice of the first witnesses. None was kept.

| Run | 0.4.0 | Wait 30 s | Workers record their cluster, and block another | An operator creates the cluster |
|---|---|---|---|---|
| The old servers return after 15 s | Lost | Kept | Kept | Kept |
| After 75 s | Lost | Lost | Kept | Kept |
| After 15 s, and the worker starts late or is empty | Lost | Kept | Lost | Kept |
| A first start as documented | Works | Works, 30 s later | Works | Never ready |
| A new cluster with a used worker | Works | Works, 30 s later | Never ready | Works |

**Why only the last column can work.** Let F be a first start, which must acknowledge an import after some time T. Let L be a loss of etcd, after which the same number of empty nodes start with the same options,
and every node with data stays down for longer than T. The running nodes have the same bytes and receive the same messages in both, so they acknowledge that import in L too.
L then has two acknowledged histories, which can each have another version 1 of one model, and no later repair can keep both. A delay only raises T, and more nodes with a record only enlarge the set that stays down.

So F and L need different inputs. An option would stay in the service's definition and be present in L, so it must be a command that is run once. That is a complete fix, but every deployment on etcd
that follows the manual would then never become ready. It needs a release that may break first starts.
