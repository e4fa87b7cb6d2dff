# Scoring a large table hung in a forked child

**Found by** an independent model tester of the certificate fixes.

**Symptom.** `predict_table` on more than 2^20 cells hung in a child that was forked during scoring, and raised
`RuntimeError` after the main thread had returned.

**Cause.** The child inherited a shared executor without its threads. Python also shuts down every executor when the
main thread returns.

**Fix.** Executors are shared per process id, and a task that a shut down executor refuses runs in the calling thread.
Daemon threads were rejected, because a generator that is finalized at exit would wait for them.

**Test.** The two `test_tasks_run_*` tests in `tests/client/session/test_forked_processes.py`.

**Cost.** After the main thread has returned, each call scores on one thread.
