# A worker kept half-updated state after an exception

**Found by** an independent model tester of the nodes.

**Symptom.** After one `MemoryError` on a worker, its job and the next one committed wrong column sums and false gaps.

**Cause.** New features were merged into the shards' lists one shard at a time. The repeated attempt merged them into the
first shards again, so their statistics were sent twice. Reading the code showed two more such paths. A repeated load kept
a table of raw addresses of the arrays that it replaced. And when a thread could not start, the work that was already
queued continued after the exception, outside the solver's lock.

**Fix.** Every use of the solver goes through `RowStore.run_solver`, which discards the solver and its rows unless the call
returns. That includes an exception that a cancellation hides. A cancellation alone cannot interrupt the call. The exception's
traceback becomes text, because its frames at first kept the discarded rows in memory during the reload.
`Threads.deal_items` releases its items only after all threads were submitted. Each step also
[verifies the lists](bug-duplicate-preloads.md).

**Tests.** `test_exception_in_any_step_gives_no_false_gap` and `test_cancelled_load_is_complete_or_discarded` in
`tests/worker/test_worker_state.py`, and `test_no_item_runs_if_a_thread_cannot_start` in `tests/solver/test_threads.py`. The
dangling addresses caused no failure in these tests before the fix.

The original reproduction keeps an address-space limit that fits the loaded rows but not their reload, so it no longer
reaches the failing allocation.

**Cost.** After an exception, the worker reads all its rows again, usually from its disk cache.
