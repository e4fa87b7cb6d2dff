# `declare-lost` can lose a commit: no fix is possible

**Found by** the author of `root-register.md`; an independent model tester of storage showed it on real processes at f43e12c.

**Symptom.** A and B acknowledge a commit while C is down. B is destroyed, and A and etcd start from earlier copies. The cluster
waits for B. After `node declare-lost B`, it serves the state before the commit.

**Cause, and proof.** Take a second run that is equal, except that no client sent the change. In both, A and etcd have the same
copies, C has the same disk, B is gone, and the restarted coordinators store only the witnesses, which are equal. Every remaining node has the same bytes, so every
algorithm does the same in both. In the second run the command must resume from that state, which is its only purpose. Waiting
for all witnesses at each commit would avoid the first run, but then no server could be down. The commit had three copies,
and all three were destroyed.

More evidence does not close the gap. A coordinator that kept running, or a client, may remember the commit's pointer, but the run can restart them. If they store it durably, they are further witnesses:
either a commit waits for them, or the run takes them down during it, like C. In general, let Q be the nodes that a commit waits for, and give each of them an earlier disk or none.
The remaining bytes are those of a run without the commit. Only refusing every declaration avoids the loss, and then the second run, which has lost nothing, never resumes.

**What changed.** The cluster still waits until an operator decides. The command now says what can be lost. It is refused
while any server that answers has a commit that the remaining witnesses and etcd lack, because then a node does know.

**Tests.** `test_commit_survives_a_rollback_an_old_disk_and_a_witness_that_is_declared_lost` is expected to fail.
`test_cluster_resumes_when_the_absent_witness_is_declared_lost` checks the warning.
