# One broken link removed healthy etcd members

**Found by** an independent model tester of the core, at f43e12c.

**Symptom.** The link between etcd's leader and one of four followers failed for 20 s. When two other members then died,
the three that ran and were connected had no quorum.

**Cause.** The follower's supervisor restarted its member after 15 s without a quorum. To rejoin, it removed its own member
and the leader, which was silent only to it.

**Fix.** Only the leader sends the log, so a supervisor neither restarts nor rejoins while it cannot reach the leader.

**Test.** `tests/consensus/test_etcd_broken_link.py`, with a fake gateway.

**Cost.** The follower serves nothing until the link or the leader changes. A member that is restarted during a broken
link to another follower still removes that one after 10 s, because etcd would wait for its version.

That removal costs no fault tolerance, by this argument and not by a test. Without it the restarted member cannot join, so four of five
voters run, and one more may fail. A removal leaves at least three other voters, of which one may fail too.
