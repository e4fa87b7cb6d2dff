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
