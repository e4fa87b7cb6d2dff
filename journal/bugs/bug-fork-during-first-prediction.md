# A child hung if it was forked during another thread's first prediction

**Found by** an independent model tester of clients. Release 0.2.0 has it too.

**Symptom.** A warm-up thread called `predict_row`, and the process forked 50 ms later. The child's `predict_row` never returned.
`predict_table` and `predict_files` had the same fault.

**Cause.** The first call imports pyarrow, and for tables Numba and pandas. The child inherited their held module locks, or the lock of Numba's compiler.

**Fix.** A fork handler (`fork_locks.py`) waits for lazy imports, for the first call of each scoring function and lazy kernel, and for the compiler.

**Rejected.** Importing in the reader's constructor covers neither the functions for model files nor what libraries import at their first use.

**Test.** `tests/scoring/test_fork_during_first_prediction.py`.

**Cost.** Such a fork waits until the other thread's call or compilation ends. A fork from C that skips Python's handlers does not wait.
