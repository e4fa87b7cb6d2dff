# Squared loss does not certify if all nonzero labels have decayed

**Found by** a model tester, on real processes.

**Symptom.** A week of rows has no revenue in the last 40 hours. With `--loss squared --half-life 1h`, the gap stays hundreds of times above its
target.

**Cause.** The default gap is 1e-3 times the decayed constant loss. `SquaredLoss.bound_duals` omits the row weights, so the unit of the duals exceeds
the optimal ones, and `estimate_rounding_error` omits that grid.

**Open.** `test_squared_loss_certifies_if_all_nonzero_labels_are_old` in `tests/solver/test_rare_labels.py` is expected to fail. It passes, in 5
rounds, with labels that are 12 half-lives old.
