# A very slow worker is evicted instead of getting a small share

**Found by** `test_slow_worker_has_its_small_share_in_the_next_job`, when a longer heartbeat changed the simulator's timing.

**Symptom.** A worker that is 20 times slower loses its blocks because "it has sent no report for a deadline". That happened for 6 of 10 seeds, against 1 of 10 at 8e58e4e6, so the test had passed by its seed. It costs only time.

**Cause.** Backup tasks replace the worker before it starts a row, which looks like a worker that reaches no server.
It is probably more frequent because [its share no longer falls after the statistics](../few-workers.md); that was not isolated.

**Partly fixed.** An owner whose last heartbeat shows a pull that took under half of its preparation counts as slow, and not as silent. 7 of 20 seeds still fail, mostly because that heartbeat precedes the pull.
The test's own seed passes, and is unchanged.

**Test.** `test_very_slow_worker_is_never_evicted` is expected to fail.
