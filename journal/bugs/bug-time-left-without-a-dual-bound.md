# The time left of a large L1 job was extrapolated from its objective

**Found by** a model tester, in jobs with L1 or hinge loss on 4e9 rows.

**Symptom.** While the gap stayed at 0.10, the time left was hours, or the rest of `--timeout`.

**Cause.** Until the dual bound leaves 0, the gap is the objective. Its fall from 0.114 to 0.103 was taken for the rate of convergence, and those rounds
also slowed the rate of the next ten.

**Fix.** Only gaps below their dual bound count. Without three of them, no time is shown.

**Test.** `tests/protocol/test_time_left.py`.

**Cost.** A job whose optimum is below its target gap never shows a time.
