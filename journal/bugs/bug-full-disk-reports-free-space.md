# A full disk reports 16 MiB of free space

**Found by** `test_slow_and_then_full_server_is_skipped`, which failed in one of two runs.

**Cause.** A server counts its allocated space as free, and also reported that count in its heartbeats. The test passed only if it filled the disk before the server's first write had allocated it.

**Fix.** Heartbeats have the file system's free space. The fault test is unchanged.

**Test.** `test_reported_free_space_omits_the_allocated_space`.
