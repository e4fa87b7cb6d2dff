# The exceptions of background tasks leave no trace

**Found by** a model tester, by reading.

**Symptom.** None was seen. A defect in the enforcement of timeouts, the preparation of a pass or the erasure of deleted rows would have logged nothing.

**Cause.** `TaskSet` marked every exception as retrieved.

**Fix.** Tasks that nobody awaits start with `start_background_task`, which logs `background_task_failed`: with a traceback, or at the level debug for a
`DualgapError`. Logging in `start_task` would also print a traceback for each error that a client goes on to report properly.

**Test.** `tests/runtime/test_tasks.py`.

**Cost.** One callback per task.
