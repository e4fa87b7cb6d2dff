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

**Open.** A leader that freezes during a backoff for real overload is replaced after up to 26 s. Like a busy one, it neither renews nor answers,
so a follower cannot tell them apart. `test_frozen_leader_is_replaced_within_two_seconds_after_overloaded_terms` is expected to fail.
[partial-partitions.md](../partial-partitions.md) ends the backoff for a leader that is only cut off from the store, and has the other attempts.
