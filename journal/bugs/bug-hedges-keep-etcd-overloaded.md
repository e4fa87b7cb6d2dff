# With TLS, hedged calls kept etcd overloaded

**Found by** a model tester, as [95 s without a commit](../promise_check_release.md) on saturated cores. The manual only had a caveat.

**Symptom.** Three members with TLS shared one core, with three coordinators, three servers, four workers and ten clients on others. Each member was limited to 4% of the core for 20 s, under half of its usual need.
After the limit had ended, the members kept using 0.7 to 1.0 cores instead of 0.3, and committed little or nothing.

**Cause.** A call started a further attempt every 0.15 s, up to 13, and cancelled the losers. HTTP/1.1 cancels by closing the connection, so each attempt needed a TLS handshake. Once the members took longer than 0.15 s,
about 150 handshakes a second kept them that slow.

**Fix.** The hedge delay is four times the mean latency, as for the servers, from 0.15 to 1 s, or [0.67 s with five members](bug-hedges-never-reach-a-live-member.md). A call that times out raises it too, because under overload none may succeed.

| Variant | Longest time without a commit in the 10 s after the limit |
|---|---|
| Before | 10 (no commit), 5.9, 9.3 |
| Abandoned requests continue, so that their connections survive | 10 (no commit), 9.3, 7.2 |
| The delay follows only successful calls | 6.4 |
| That, with the surviving connections | 3.6 |
| The delay also grows after a timeout (chosen) | 3.4, 2.7, 2.1; as a prototype 1.5 and 0.3 |
| That, with 4 or 16 surviving connections per member | 1.7, 1.8 |

The surviving connections were the first guess. They gained little, and would deliver more late writes. The machine was shared and loaded. During the limit itself, most runs of every variant committed nothing.
The original history, with its old disk and its two discarded stores, was not repeated, so that it had this cause is probable but not shown.

**Test.** In `tests/consensus/test_etcd_overload.py`, a model of that core in virtual time had no successful call 17 to 22 s after a stall of 3 s. It now recovers.

**Cost.** After calls have timed out, a failover to another member takes up to 1 s instead of 0.15 s, until about ten calls have succeeded.
