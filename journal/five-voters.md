# Five voters

## Problem

An independent check of 189 fault scenarios found no wrong answer, but routine events stopped the cluster. A voter that
restarts cannot tell whether its disk is current, so it does not count until it has caught up. With three voters, one
restart uses the whole tolerance, and any second fault stops reads. Blobs had the same limit: two acknowledgements do
not survive one server that is down and another that is erased.

## One mechanism or two

etcd's compare-and-swap and the witnesses' high-water mark both agree on the root pointer. We removed each in turn from
the register's random fault test (2 leaders, 2 readers, rollbacks, old disks, late swaps, drains; 3 to 6 servers).

| Design | Seeds of 100 in which the pointer went backward | What it would take |
|---|---|---|
| Both | 0 | |
| etcd alone | 100 | No rollback, ever. After a power loss etcd cannot know which disk is old, and the loss of a majority of its disks would need an operator |
| Witnesses alone (every swap succeeds) | 3 | Ballots as in Paxos, with new record and mark formats. etcd would remain for the lease and discovery |

**Both stay.** Removing the mark saves over 400 of the package's 1,370 lines, but breaks a promise, and the automatic recovery below depends
on it. Ballots would replace the fork handling by a prepare phase of probably similar size, would keep all etcd
code, and would need a second implementation for SQLite or a witness there. That design was not built. It would close
the open hole of `safety-review.md` (a rollback, a lost vote and a fork at once), and is the one to try if that matters.

## Witnesses

Five need no new protocol: a majority is `n // 2 + 1`, and a restarted witness may omit `majority - 2` peers. The joint
change of witnesses already existed, so three grow to five by themselves.

Shrinking to three as soon as one of exactly five servers is absent was considered first. It tolerates more consecutive
losses, but every slow restart would leave three witnesses for a moment after the server has returned, and a double
fault then stops the cluster. So five remain for 60 s, and a server is not ready while the witnesses are growing. The
cost is that `under_replicated_blobs` is `null` during those 60 s.

The old zone rule (distinct zones first, then any) could put three of five in one zone. Servers are now ordered by how
many of their zone precede them.

## The third acknowledgement

| Rule | Result |
|---|---|
| Three if five servers are registered | Stale registrations would stop a cluster that has two live servers |
| Three if the third arrives within the hedge delay | Durability would depend on load |
| **Three if four are usable; two only after all others have failed** | Chosen. A new leader, which assumes that all registered servers are live, can still commit |

`benchmarks.main_job` with 4M rows, 50,000 features, 4 workers and 5 servers, on 4 cores and one disk of a machine with
a load average of about 50. Six alternating runs each, as median (range) in seconds:

| Acknowledgements | Import | First job | Repeated job | Its median round |
|---|---|---|---|---|
| 2 | 4.07 (3.23 to 4.91) | 6.22 (5.16 to 6.51) | 3.09 (2.11 to 3.92) | 0.50 (0.33 to 0.58) |
| 3 | 4.27 (3.48 to 4.59) | 5.39 (4.78 to 6.75) | 2.87 (2.41 to 3.20) | 0.46 (0.37 to 0.51) |

The cost is below the noise, because the third copy was always written. Separate machines were not measured; there a
write waits for the slowest of three. A paused server now costs each writer one hedge delay of 0.2 s, where it cost none.

## etcd

- The first three endpoints form a new cluster, and the others join as learners. etcd derives its cluster id from the
  founders, and servers store that id, so it survives growth and a later loss of all data.
- When all members run but too few voters have data, they all discard it, and the mark restores the pointer.
  `--force-new-cluster` would keep the data, but two members that both decide to force create two clusters with one id.
  The condition is structural (voters that report an empty disk), so a slow disk never triggers it.
- A removed member's etcd exits with status 0. Its data is then discarded, which resolves an old disk among two voters.
- Wrong guess: that a learner can join while another member is paused. With 3.4.23 and 3.5.16 it had not created its log
  after 30 s, apparently waiting for the paused peer's version. The supervisor now removes a member that has been silent
  for 10 s. That also clears a stopped learner, of which etcd admits only one.
- `etcd FLAGS --version` parses the flags and exits, so it checks the real command line before any data is touched.
- etcd owns the client port, so readiness needs a third one. An offset of 2 or 100 would collide on hosts with several
  members.
- conda-forge has only 3.4. The tests unpack 3.5.16 from Debian 13. 3.6 and 3.7 are accepted but were never run.

## Outages

Longest time without a read, and without a new version, with 100 readers on real processes. Three runs each, on 4 cores.

| Fault | Reads | Versions |
|---|---|---|
| A member and a server killed, while others restart with empty, old and own disks | 1.3, 1.3, 1.3 | 1.5, 1.7, 1.8 |
| The same, paused | 1.3, 1.5, 1.2 | 2.5, 1.8, 1.5 |
| Killed, with the leader too | 1.4, 1.3, 1.4 | 4.1, 3.9, 4.4 |
| Paused, with the leader too | 1.9, 1.1, 1.4 | 4.2, 5.7, 4.7 |
| Rolling restart of every node, five voters | 2.5, 1.2, 1.1 | 3.0, 3.2, 3.0 |
| The same with three | 1.6, 2.0, 1.2 | 2.5, 2.1, 2.7 |

With the leader, the lease's expiry follows etcd's election, because it counts only successful polls.

A fourth run of the last four rows, after the solver was replaced and with simulator seeds on the same cores, gave 1.9
and 5.1, 1.4 and 5.3, 1.3 and 3.2, and 1.8 and 2.7 s. So a third simultaneous fault, the leader's, can exceed 5 s.

## Simulator

20,100 new seeds found no wrong answer. 6,600 passed with the old solver. With the new one, 3 of 3,000 made no progress,
because a job's first load had a timeout of 120 s. After that was shortened, 10,500 passed.

## Connections that outlived the supervisor's placeholder

Two full test runs each timed out once with etcd and TLS. Repeating the rolling upgrade test gave 2 failures in 53, both with a
permanent 404 in aiohttp's format from etcd's port: a keep-alive connection still reached the server that holds the ports before
etcd starts. Its handshake probably ended after that server's shutdown. The server now answers with `Connection: close`.
It then passed 85 of 85 repetitions.
