# Open: an old SQLite store is accepted if only a server that it lists as drained has the later commits

**Found by** an independent model tester of storage, from the code, and shown in the simulator.

**Symptom.** Server B is undrained while server A is down, and receives commits. The cluster then starts without B, and with a copy of the
store from before the undrain. It serves the old state.

**Cause.** A start waits for no server that the store lists as drained, and A has no later mark.

**Why no start can detect it.** The store and A's disk are the same as if B had been removed after its drain, in which case the cluster must start.

**Attempt.** The root that ends a drain was written only to servers that were undrained before it. That refused every `undrain` while A
is down, which is how an operator regains a writable server. The old store was still accepted if A stored that root but missed its mark.
It was reverted. Requiring A's mark too would keep that refusal, and was not tried. A server that is added while A is down has the same effect.

**Test.** `test_old_store_is_refused_if_only_an_undrained_server_has_the_later_commits` in `tests/node/test_drained_server_start.py`, expected to fail.
