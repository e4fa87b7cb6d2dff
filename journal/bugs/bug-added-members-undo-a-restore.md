# Metadata nodes that were added after a backup undid its restore

**Found by** an independent model tester of operations. 0.2.0 had the bug too.

**Symptom.** Three members were backed up, grown to five, and restored. If two restored members started a few seconds after the other three,
the cluster served the discarded history, or failed for ever with "no server has Root".

**Cause.** etcd votes for a candidate that is not in its own member list. So the two added members and one restored member were a quorum of five,
and the late ones discarded their restored data to rejoin it.

**Fix.** Without a running quorum, the fourth and fifth members start from their data only once one of the first three lists them. Those three
are in every backup, and after a restore they list no member that was added later. An unlisted member waits, and rejoins the restored quorum
as a learner. If all three answer and none has listed it for 6 s, it discards its data, so that empty members can initialize a store.

**Tests.** `tests/consensus/test_etcd_added_members.py`.

**Cost.** After a restart of all five, the last two more often rejoin as learners. If two of the first three are down and the third has a disk from
before the growth, the cluster waits, because that equals a restore. The check runs at a start, so it relies on the restore's first step: stop every node.
