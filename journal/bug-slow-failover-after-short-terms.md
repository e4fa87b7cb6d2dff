# Open: after several short terms, a failover takes up to 26 s

**Found by** an independent model tester of the core, as a suspicion, and reproduced in virtual time. Release 0.2.0 promises about 2 s.

**Symptom.** Two coordinators are paused in turn, each within 30 s of its election. Four failovers take under 2 s. Then every second one
doubles the time, up to 25.7 s from the eleventh. Reads need no leader. A term of 30 s, or a restart of the coordinator, resets it.

**Cause.** A coordinator that keeps losing the lease asks for a longer expiry.

**Why it remains.** To the others, a paused leader equals one that is busy starting a large job. With a constant expiry, such leaders deposed
each other for three minutes (`scale.md`). No other fix was tried.

**Test.** `test_leader_is_replaced_within_two_seconds_after_short_terms` in `tests/node/test_known_limits.py` is expected to fail.
