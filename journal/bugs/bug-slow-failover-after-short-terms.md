# After several short terms, a failover took up to 26 s

**Found by** an independent model tester of the core, as a suspicion, and reproduced in virtual time. Release 0.2.0 promises about 2 s.

**Symptom.** Two coordinators are paused in turn, each within 30 s of its election. Four failovers take under 2 s. Then every second one
doubles the time, up to 25.7 s from the eleventh. Reads need no leader. A term of 30 s, or a restart of the coordinator, resets it.

**Cause.** A coordinator that kept losing the lease, for any reason, asked for a longer expiry. That backoff exists for leaders that are busy
starting a large job: with a constant expiry, they deposed each other for three minutes (`scale.md`).

**Fix.** A lost term counts only if the process ran, or waited for a core, for a third of the time since its last renewal. After the normal
expiry, followers also call the holder, and ignore its backoff if the call fails other than by a timeout.

On real processes with three coordinators and a running job, 13 successive pauses took up to 13.2 s before, and 1.5 to 1.7 s afterwards.
Leaders that were starved of CPU still backed off to 13.3 s, and such a leader was replaced 1.8 s after it was killed.

**Tests.** `test_leader_is_replaced_within_two_seconds_after_short_terms` in `tests/consensus/test_lease.py`, and `tests/cluster/test_runnable_time.py`.

**Cost.** Leaders that stall in swap or another wait, without using a core, get no backoff. Each renewal reads `/proc/self/schedstat`;
without that file, and in the simulator, every lost term still counts.

**Second fix.** A leader that froze during a backoff for real overload was still replaced after up to 26 s, because a follower cannot tell it from a busy one. A thread with its own store client now renews
the lease when the event loop has not done so for 0.4 s, for up to 25 s, and only while the process uses or waits for a core. A busy leader thus keeps its term, and no backoff begins.

With two coordinators, a signal handler kept the leader's event loop busy for 3 s, eight times, and the leader was then paused. That gave five terms and a failover of 3.2 s on SQLite and 3.4 s on etcd before,
and one term and 1.4 and 1.6 s afterwards (one run each). The tests are in `tests/consensus/test_renewal_thread.py`. The cost is a thread that wakes eight times a second, and a leader in an endless loop is replaced after 27 s instead of 2.
So is one whose loop is blocked while another of its threads computes: with the real clock, that lease was renewed throughout a stall of 6 s. A blocked loop in an idle process got no renewal.

**Open.** If the thread is late too, as when one call holds the GIL for 1.6 s, the backoff still applies, and so does its slow failover. Without it, such leaders would replace each other for ever.
`test_frozen_leader_is_replaced_within_two_seconds_after_overloaded_terms`, which has no thread, is expected to fail. [partial-partitions.md](../partial-partitions.md) has the earlier attempts.
