# Leaders and links that answer, but make no progress

Six outages had three causes: nodes followed whichever coordinator answered, small messages were taken as proof that work could be done, and a broken link was
found only by the timeout of a transfer and then forgotten. None of the mechanisms below affects safety.

| Cause | Mechanism | It replaces |
|---|---|---|
| A deposed leader without etcd answered heartbeats for 7 s, so its successor had no nodes | A new leader announces itself, and each node interrupts its heartbeat | |
| A worker that answered the leader counted as usable | A worker is usable if it reaches enough servers. The leader and its successors probe at the same time, and the lease passes to the best one | Three failed probes in a row; a lease that any follower could take |
| Raft's heartbeats prevented an election while no entry arrived | The supervisor pauses a leader whose commit index stands still | |
| A suspension ended by time, although the link was still broken | The leader probes all links in an overdue round, suspends one end of each broken link, and probes those until they work | The probe of the first round; the rule for failures that are divided among zones |
| A copy between servers waited 10 s for a silent source | The target probes the source during the copy, and remembers a silent one. A commit does not await absent servers' replies | |
| A killed leader or server was treated like a stalled one | A refused connection shortens the lease's expiry to 0.6 s, and makes a late server absent | |

A probe of a link shares the connection of the real traffic, and any arriving byte restarts its timeout. So a slow link is not a broken one, which is what the
[early relay](bugs/bug-early-relay-fails-imports.md) could not tell.

## Measurements

Real processes in network namespaces, on three cores of a loaded machine: three etcd members, coordinators and servers, four workers (three for the zones), and
rounds of about 50 ms. The figures are the longest times without a commit, in single runs.

| Fault | Before | After |
|---|---|---|
| The leader is cut off from etcd | 7.4 and 9.9 s | 1.6 s, three times |
| The leader is cut off from all nodes | 2.2 s | 1.7 s |
| The leader's workers are cut off from the servers | The whole 35 s | 3.8 and 4.0 s |
| etcd's leader loses packets of over 1,000 bytes | 33 s of 35, also for reads | 1.9, 2.4 and 2.7 s |
| The leader cannot reach one server, and the other two not each other | 5.4 to 6.4 s for every commit | 2.0 and 2.5 s once, then about 0.35 s per commit |
| Two of three zones lose their link, for 25 s | 6.1 and 8.2 s; 131 versions | 1.1 s once; 361 versions |

The third misses the aim of 3 s, because the step-down and the new leader's probe of the links run one after the other. With a probe timeout of 2 s instead of
1 s it took 5.0 and 5.2 s. The fifth had 21 commits in 14 s, instead of 29 in 12 s, while each commit still awaited the absent server's replies.

Kills were timed in a job of about 10 s and 24 rounds, with 3M rows and two pinned workers, in three alternating runs. Undisturbed jobs varied from 9.5 to 12.2 s
with the machine's load, so the table has the excess of the three rounds around the kill over the job's median round.

| Killed | Before | After | The worst of those, in a job of 8 s |
|---|---|---|---|
| The leader | 1.75 to 1.89 s | 0.86 to 0.93 s | 1.12 times |
| A server | 0.96 to 1.24 s | 0 to 0.15 s | 1.02 times |

One job with a killed server took 31 rounds and 15.2 s. Its passes were often partial, also long after the kill, so the load is the likely cause.

## Choices

- **The old leader could stop answering heartbeats after a late renewal.** Every election in etcd would then make all nodes search for a leader.
- **etcd's leader could be restarted.** It would discard its data and rejoin as a learner, so a false alarm would remove a voter. A pause changes no data.
  The test is the commit index and not a transaction's latency, so an overloaded etcd keeps its leader.
- **An overloaded leader must not step down.** Its probes count only while its membership clock keeps pace, their timeout grows with the heartbeats' delay, and a
  worker that it reaches itself is never credited to a successor.
- **Which end of a broken link is suspended** is a greedy vertex cover, weighted by each node's fraction of its role. It takes 13 ms for a cut between zones with
  400 workers and 128 servers. Servers whose memory a job needs keep their shards.

A seventh delay had the same kind of cause. The interval between scans of the blobs was ten times the last scan's duration, so one timeout of 3 s delayed repairs
and a clean status by 30 s. That fits two [slow recoveries](promise_check_0.4.0.md), but was reproduced only in the simulator. While a scan is not clean, the
interval now grows only with the time since the last clean one.

## Open: a leader that freezes after overload

[Its failover](bugs/bug-slow-failover-after-short-terms.md) still takes up to 26 s.

1. Calls to the owner separate a killed leader (0.6 s), and now also one that is cut off from the store (1.6 s, from 25.7 s in virtual time). A frozen one times
   out like a busy one.
2. Sizing the backoff by the measured stalls, or ending it earlier, was rejected without a trial. The leaders that need it stall at the start of a term, which is
   also when the frozen one stops.
3. Renewals from a thread would make the backoff unnecessary. In a prototype, an HTTP request every 0.25 s from a thread had gaps of at most 0.4 s, beside a
   spinning main thread and 20 busy processes on one core. It was not built: it needs a second store client, a limit for a hung event loop, and evidence that no
   call holds the GIL for 1.6 s. It is the most promising of the three.

## Tests

`tests/simulation/test_commit_pauses.py`, `tests/consensus/test_etcd_leadership.py` (real etcd behind a proxy), `test_lease.py`, `test_relayed_copies.py`,
`test_server_links.py` and `test_scan_interval.py`. The broken link of `test_relayed_copies.py` now also fails probes. 1,000 seeds of the simulator passed.

## Thresholds

| Mechanism | Rule |
|---|---|
| Servers | Workers repeat failed transfers. An absent server's shard moves within the attempt, and only its slices are resent. A persistently slow shard moves too. So do the shards of a server for which over a third of the workers report failed transfers. A server that is late with a heartbeat and refuses a connection is absent at once |
| Broken links | Once a round has lasted twice its usual time (at least 0.4 s), each worker calls all servers, and each server three others. A link is broken if no byte arrives for the time of an absence, or at least 1 s. One end of each broken link is suspended until that link works again: the one with the largest fraction of broken links |
