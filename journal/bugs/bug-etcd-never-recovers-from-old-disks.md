# etcd never recovered from members with old disks

**Found by** an independent model tester of recorded histories, at f43e12c. The divergent stores were found while fixing it.

**Symptom.** All nodes ran, but every read failed without end: etcd crashed in a loop ("member unknown"), or elected no
leader. A member with a disk from before the store was recreated could also join the quorum with other contents.

**Cause.** The supervisor discarded data only if too few peer URLs had any. That ignores member ids, and a member in a
crash loop counted as stopped. Raft compares only terms and indices, which repeat after the store is recreated.

**Fix.** The supervisor measures, across restarts of etcd, how long all members have run without a quorum. A waiting
supervisor counts as running. It discards its data after 6 s if etcd crashes, 12 s if the member lists differ, and 45 s
otherwise. Each health check also reads another member's revision and then its own. Both reads are linearizable, so a
smaller own revision proves two histories, and that member discards its data and joins the larger revision.

These timeouts alone passed 60 runs of the sweep, but in 1 of 18 runs without any old disk the members discarded their data
without end. A learner that had not received the log looked like a member of a new cluster, and its id crashed each cluster
that the others formed. A new cluster therefore requires the member ids that etcd derives from the peer URLs. A member
that has discarded its data also waits until it has seen every other one empty, so that a crashing log cannot spread.

**Test.** `tests/consensus/test_etcd_old_disks.py`, on etcd 3.4 and 3.5. `ETCD_SWEEP_SEEDS=0:100` extends its random sweep.

**Rejected.** Counting voters by member id alone: a member without a quorum does not report its own id, and that rule
would cover neither crashes nor divergence.

**Cost.** One more etcd transaction per member and second. If all members answer but none commits for 45 s, as with
stalled disks, etcd is rolled back to the empty store, and the mark restores it.
