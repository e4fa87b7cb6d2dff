# Rounds took seconds with a wide dense block

**Found by** an independent model tester of the solver fixes, before any release. It is a regression of bug-many-large-columns.md.

**Symptom.** With 500 sparse columns whose values exceed `2^17`, a round on 1,000 or 4,000 short rows took 0.9 to 2 CPU seconds.
f43e12c has a block of 33 columns there, and rounds of 0.02 s. Of 12 such jobs it certified 8, in 38 to 481 rounds and 0.7 to 7 s; the others
had gaps above 0.02 after 640 rounds or more.

**Cause.** Workers multiplied every zero of a row by the block's transform. The leader factorized and inverted the whole block in each iteration of
the active set, solved one problem twice, and treated triangular factors as full matrices.

**Fix.** Both kernels skip zeros, which changes no bit. Above 257 columns, the active set updates its factor. The leader merges the workers' factors in
groups. All 12 jobs certify, in 9 to 44 rounds of 0.3 to 0.5 s. All times are CPU times in one process, on a loaded machine.

| Merge of the workers' factors | Before | After |
|---|---|---|
| 64 columns, 1,000 workers, which runs on the event loop | 0.38 s | 0.09 s |
| 257 columns, 400 workers, in a thread | 4.6 s, a process of 772 MB | 1.0 s, 154 MB |
| 513 columns, 100 workers, in a thread | 6.3 s, 783 MB | 2.3 s, 161 MB |

A merge in a thread delayed an event loop by at most 0.03 s, also before, so the merges did not endanger the leader's lease of 1.6 s.

**Test.** `tests/solver/test_wide_dense_block.py`.

**Cost.** The 8 jobs that f43e12c certified still take 1 to 7 times as long as there: 3 to 21 s.
