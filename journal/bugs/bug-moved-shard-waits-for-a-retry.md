# A worker waited for its next retry although the shard had moved

**Found by** the test suite. `test_killed_server_loses_its_shard_at_once` measured a pause of 0.42 s against its limit of 0.4, after other fixes had changed the sizes of messages.

**Cause.** The test had passed by its seed: 2 of 32 seeds exceeded the limit before those fixes, and 6 afterwards. A move ended a running call to the old server, but not the pause of 0.1 s after a refused one.

**Fix.** A move also ends that pause. None of the 32 seeds exceeds 0.38 s.

**Test.** `test_moved_shard_ends_the_pause_between_two_calls`. The fault test is unchanged.

**Cost.** None.
