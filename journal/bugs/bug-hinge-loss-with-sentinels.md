# Hinge loss did not certify with sentinels

**Found by** the project's benchmark of hard inputs (`method.md`).

**Symptom.** 13 of 50 hinge cases were uncertified after 1,500 rounds.

**Cause.** A sentinel of one class made the dense metric up to 1e18 times too large for the other rows, so those weights did not move.
Also, weights that had overshot moved more as `rho` fell, so the controller lowered it further, to 1e-6.

**Fix.** With large values, hinge loss adapts the metric to the rows on the margin from pass 40 on. A damped job's `rho` does not fall while
its objective is above its minimum. All 50 cases now certify, in at most 563 rounds.

| Approach | Failures |
|---|---|
| None, on 42 other cases with a limit of 1,000 rounds | 19 |
| The metric of the rows on the margin | 3 |
| That, and no decrease of `rho` after an overshoot | 2, adopted |
| That, with an increase instead | 4 |
| The metric of all support vectors, on 13 cases | 2, as many as with the rows on the margin |

**Test.** `test_hinge_loss_certifies_with_sentinels` in `tests/solver/test_large_inputs.py`.

**Cost.** Such jobs scan their rows again at least every tenth round. Criteo's unscaled counters take 417 rounds instead of 168 on
64 workers, and 100 instead of 82 on 4.

**Open.** Of 200 random tables with sentinels and 200 hard inputs, over all losses, 11 did not certify within 1,500 rounds: 9 with hinge
loss and one with each of the others. The same file has an expected-failure test.
