# The root register, etcd and SQLite

Numbers are from scratch scripts on a 32-core VM with a load average of 40 or more.

## The mark

A plain maximum of `(sequence, digest)` is insufficient. After a rollback a late swap creates a second record
with the same sequence, and the list of holders is itself in etcd. So the stored record has a revision, its
holders and the previous pointer. A holder keeps the first record of a revision, and records derive only from marked
ones, which makes the marked records one chain. A change of holders needs majorities of both groups.

- A reader that commits keep overtaking would retry indefinitely. It returns the previous pointer of the newer
  mark instead, which is committed by construction.
- Reading both peers before answering stops the cluster for good if a power loss also destroys one
  holder. After 15 s, etcd substitutes for one peer. This deviates from "safety uses no clock": an old holder disk,
  an unreachable holder, a lagging holder and an etcd rollback together can lose a commit.
- Found by review: an erased etcd also loses the registrations, so three servers that are not holders could
  confirm a "new" cluster. Initialization now requires that they store no blobs.
- Found by review: an empty holder could copy an unmarked fork from one peer and give it a majority. etcd now breaks the tie.
- Three different records of one revision, one on each holder, would block recovery. That needs two rollbacks
  to the same revision and is not handled.

600 seeds of the register's random fault test passed (2 leaders, 2 readers, rollbacks, old disks, late swaps, drains).

## Removing the clock, and split votes

Both limits above are gone. With 300 s added to the stale-disk test, the 15 s rule returned sequence 1 after
sequence 2 had been acknowledged.

A restarted holder, one lagging peer and etcd look the same whether the silent peer has a newer mark or not, so no
rule can be both automatic and safe. Considered and not built: trusting etcd at once (no clock, but weaker), letting
a running leader vouch (a later leader's commit may have been rolled back), and reading all three etcd members (the
supervisor discards the longer log). The holder now waits until `dualgap node declare-lost`. The declaration is kept
in memory until the next vote: a key in etcd could be revived by a rollback after the server has returned.

The cost: a holder that restarts while another is down and not yet replaced stops the cluster until that one returns
or an operator acts. Before, it resumed after 15 s.

When all holders have answered with different records of one revision, none can be marked, and the leader proposes
the stored one again in the next revision. Returning to the common parent was rejected: a holder that loses its disk
can meanwhile complete the stored record's majority. Writing the test showed two more blocked states, each with a
single rollback: two forks and a lost holder, and a rolled-back change of holders that has a majority of the old
group. Ballots as in Paxos would also order forks when a voter has lost its disk; etcd still breaks that tie.

## etcd 3.4.23

Checked in its source: `isTxnReadonly` inspects both branches, so a delete in an unreachable branch sends a read
through the log; learners serve only status and serializable ranges; the strict reconfiguration check refuses
to add a member until all voters have been connected for its health interval.

Wrong guess: that a new member answers status requests before it has a quorum. Its client port does not, and the
first bootstrap deadlocked. The supervisor reads `/members` on the peer port instead.

With 100 polling readers and a swap every 10 ms: swaps p50 6 to 8 ms; reads p50 7 to 9 ms, p99 21 to 26 ms.
No read went backward in any of these runs:

| Fault | Longest gap between commits | Until all members vote |
|---|---|---|
| Pause one member for 4 s | 0.02, 0.04, 1.1 s | 0.1 s |
| Restart one, with its disk or an empty one | 0.04 to 1.7 s | 0.9 to 3.3 s |
| Kill and restart all three | 0.6 to 2.3 s | 0.7 to 2.4 s |
| Old disks on two, the third paused | 3.8 to 4.6 s | 18 to 25 s |
| Erase all three | 1.4 s | 1.1 s |
| A second kill during a rejoin | under 3 s in 11 of 12; once 9 s | up to 14 s |

After a forced rollback, the member with the longer log neither crashes nor serves. The supervisor's 15 s health
check exists for that case. The 9 s gap is a required voter that waits for a quorum of the others. Reading
their member lists reduced it from 3 of 6 runs to 1 of 12. The remaining cause was not confirmed; it may be
a learner that has replayed only part of the log.

## SQLite

SQLite documents that it may return `SQLITE_BUSY` without calling the busy handler, and its WAL code returns
`SQLITE_PROTOCOL` under load, so the store retries both. When 1,000 processes on 4 cores opened a new database at the
same instant, 125 of them writing, 6 got `UnavailableError` after 2 s, which nodes retry. A concurrent
swap took 3 ms at p50 and 2.3 s at worst.
