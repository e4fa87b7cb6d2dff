# Two cut links stopped all rounds

**Found by** an independent model tester of clusters, on real processes.

**Symptom.** Of three servers, the leader could not reach one, and the other two could not reach each other. No round committed for 150 s.

**Cause.** The leader counts only the replicas that it can query, and asked one of the two servers to copy from the other in every attempt.

**Fix.** If that copy takes over 1 s, or fails, and not on a disk, the leader reads the blobs from the source and writes them to the target.

**Test.** `test_leader_relays_the_copies_between_disconnected_servers`.

**Cost.** If the link drops packets, each such commit first waits 1 s for the direct copy: 20 rounds committed in 32 s, against about 20 per second
without the cuts, and 8 in 90 s with a relay only after the failure. Draining the leader ends that. A copy that is merely slow is also sent through the leader.
A commit whose source or target stops during the copy fails up to 5 s later.
