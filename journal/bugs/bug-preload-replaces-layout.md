# A preload replaced the dense layout of a starting job

**Found by** an independent model tester of warm starts.

**Symptom.** A job started while a cancelled job's load was ending and an unrelated import was running. It certified a gap
of 4e-5 with an objective 0.079 above the optimum.

**Cause.** A preload adopted its import's dense features if the worker had no job and the load lock was free. A starting
job clears the worker's job and then waits for that lock, and an `asyncio.Lock` is free between its release and the
resumption of its waiter. A preload in that interval changed the layout after the job had set it.

**Fix.** A preload proposes a layout only under the lock that a starting job holds, and only if there is no job. Beside a
job it can only add rows in the job's layout. Each step also [verifies the layout](bug-duplicate-preloads.md).

**Test.** `test_preload_does_not_change_the_layout_of_a_starting_job` in `tests/worker/test_worker_state.py`.

**Cost.** A preload waits while a job releases the previous job's rows.
