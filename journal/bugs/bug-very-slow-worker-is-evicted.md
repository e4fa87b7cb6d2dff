# A very slow worker is evicted instead of getting a small share

**Found by** `test_slow_worker_has_its_small_share_in_the_next_job`, when a longer heartbeat changed the simulator's timing.

**Symptom.** A worker that is 20 times slower loses its blocks because "it has sent no report for a deadline". That happened for 6 of 10 seeds, against 1 of 10 at 8e58e4e6, so the test had passed by its seed. It costs only time.

**Cause.** Backup tasks replace the worker before it starts a row, which looks like a worker that reaches no server.
It is probably more frequent because [its share no longer falls after the statistics](../few-workers.md); that was not isolated.

**Failed attempt.** An owner whose last heartbeat showed a pull that took under half of its preparation counted as slow. That left 8 of 21 seeds: a heartbeat samples a
task of 0.25 s about once, mostly before its pull or after its rows. A cut-off worker early in its pull also matched.

**Fix.** The worker judges its own task at the moment of its cancellation, and the progress of its next task carries the result. It was computing if no call to a shard
was pending, the solver was running, and a call of the solver had returned since the task's start. That restarts the deadline. A worker that is cut off waits for a
shard or its duals at that moment, and the solver of one that hangs never returns.

| In the simulator | Before | After |
|---|---|---|
| Seeds that evict a worker that is 20 times slower | 8 of 21 | 0 of 21 |
| Mean seconds of those jobs | 7.1 | 7.4 |
| The longest reload after 30% of 10 or 20 workers are cut off, in deadlines, over 90 runs | 1.46 | 1.45 |

**Still evicted:** a worker that is 100 times slower, and a real one with 1/20 to 1/60 of a core in rounds of 0.15 s. That one falls behind in reading the duals of the backup tasks
that replace it, and its suspension doubles each time. Keeping it is no gain: with 1/36 of a core, a job committed 87 rounds in 20 s with four evictions, and release 0.4.0
committed 56 without one (single runs).

**Tests.** `test_very_slow_worker_is_never_evicted` and `test_worker_whose_solver_hangs_is_evicted` in `tests/coordinator/jobs/test_shares.py`, and
`test_progress_tells_whether_the_last_task_was_cancelled_while_computing` in `tests/worker/test_attempt_control.py`.

**Cost.** One byte in a heartbeat. A job that keeps such a worker is 5% slower there than one that sometimes evicts it.
