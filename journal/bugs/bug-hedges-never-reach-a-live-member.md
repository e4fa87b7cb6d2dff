# After timeouts, etcd calls never reached a live member

**Found by** a model tester, who read the change of [bug-hedges-keep-etcd-overloaded.md](bug-hedges-keep-etcd-overloaded.md). No release has the bug.

**Symptom.** Three of five members were paused for 6 s, and the third resumed. The other two were adjacent in `--metadata-endpoints`. Although a quorum was healthy, no coordinator
answered a read or committed a change until it was restarted.

**Cause.** Three timeouts raised the hedge delay to half of a call's 2 s. A call then tried only the preferred member and the next one. Only a success changed that member or lowered the delay.

**Fix.** The delay is at most the timeout divided by the size of a majority: 1 s with three members, as before, and 0.67 s with five. Every call thus tries a majority, of which any quorum has a member.
After a timeout, the next call starts behind that majority, so two calls try every member. A process that reaches only one member needs that.

| Rejected | Why |
|---|---|
| Every call tries every member | Three members would get half as many handshakes again under overload, and the last one only a third of the timeout. Not measured |
| The next call advances by the number of attempts | An attempt that starts at the deadline counted too, so its member was skipped. The new test failed |

**Tests.** In `tests/consensus/test_etcd_overload.py`, `test_first_call_after_an_outage_succeeds_with_any_silent_minority` and
`test_second_call_after_an_outage_finds_the_only_reachable_member` fail without the fix. The model of the overload now also runs with five members.

On real processes, the tester's scenario had reads again within 1.1 s in eight variants: paused or cut-off members, with and without the outage, and other pairs.
The overload with TLS still ends. In the earlier bug's setup, the longest time without a commit after the limit was 2.4 and 2.1 s with three members, and 3.9 s twice with five.

**Cost.** With five members, a call that times out makes three attempts instead of two.
