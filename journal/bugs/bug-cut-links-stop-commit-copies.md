# Two cut links stopped all rounds

**Found by** an independent model tester of clusters, on real processes.

**Symptom.** Of three servers, the leader could not reach one, and the other two could not reach each other. No round committed for 150 s.

**Cause.** The leader counts only the replicas that it can query, and asked one of the two servers to copy from the other in every attempt.

**Fix.** If that copy fails, and not on a disk, the leader reads the blobs from the source and writes them to the target.

**Test.** `test_leader_relays_the_copies_between_disconnected_servers`.

**Remained.** If the link drops packets, each such commit first waits 10 s for the direct copy: 8 rounds committed in 90 s, against about 20 per second
without the cuts. f43e12c has no such delay. [partial-partitions.md](../partial-partitions.md) closes this.

**Failed attempt.** b87ecd6 also relayed a copy that was late by 1 s, which gave 20 rounds in 32 s. It [failed valid imports](bug-early-relay-fails-imports.md), and was undone.

**Cost.** A commit whose source or target stops during the copy fails up to 5 s later.
