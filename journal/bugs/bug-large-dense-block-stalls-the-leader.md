# A grown dense block stalled the leader

Found by an independent model tester of the solver fixes, before any release.

**Symptom.** 1,000 short rows with a few values above 1,024 took 31 to 39 s instead of 1.8 s. Leaders lost their lease, and reads stalled for 3 s.

**Cause.** The fix of bug-many-large-columns.md grew the block to 500 columns, and the leader factorized it on its event loop.

**Fix.** Short rows grow the block only if a value exceeds `2^17`. Above 64 columns, the leader plans and decides a step in a thread.

**Test.** `tests/solver/test_dense_capacity.py`. `tests/coordinator/jobs/test_dense_algebra.py` fails without the thread.

**Cost.** Two thread switches per round with a large block. Jobs that need such a block still have slow rounds.
With values near 1e6 the same table had no election, but was uncertified after 45 s.
