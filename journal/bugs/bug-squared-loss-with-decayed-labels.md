# Squared loss does not certify if all nonzero labels have decayed

**Found by** a model tester, on real processes.

**Symptom.** A week of rows has no revenue in the last 40 hours. With `--loss squared --half-life 1h`, the gap stays hundreds of times above its
target.

**Cause.** The default gap is 1e-3 times the decayed constant loss. `SquaredLoss.bound_duals` omits the row weights, so the unit of the duals exceeds
the optimal ones, and `estimate_rounding_error` omits that grid.

**Open.** `test_squared_loss_certifies_if_all_nonzero_labels_are_old` in `tests/solver/test_rare_labels.py` is expected to fail. It passes, in 5
rounds, with labels that are 12 half-lives old.

## A fix that was undone

9dd35e74 added the grid to `estimate_rounding_error`: a dual's error `e` leaves `e^2 / (2 * weight)`, but at most the row's loss, summed over the partitions and
their time intervals. With 5,000 and 100,000 rows, twelve ages from 0 to 100 half-lives then certified in at most 7 rounds.

A second model tester showed that ten times that term can exceed the constant model's objective while the other rows are still far from fitted. On 48,000 rows, the constant model was then certified in round 1:

| Input | Default gap | Result |
|---|---|---|
| One label of 2^31 - 1 that is 48 half-lives old | 68, eight times the constant model's objective | Ten times the squared error on the newest hour |
| Weights of `1 / label^2`, and one label of 1e7 | 3.9 instead of 1e-4 | An objective of 0.391 instead of 0.0635 |

A useless certified model replaces the served one, whereas an uncertified job does not, so the commit was reverted.
`test_large_label_with_a_small_weight_does_not_raise_the_default_gap` fails with it. Its own `test_default_gap_covers_labels_whose_duals_are_below_their_grid` was removed.

| Rejected without a run | Why |
|---|---|
| A smaller unit | A dual's limit is proportional to its weight, and is 0 below 2^-49 of the largest one |
| One bound for all rows, `rows * unit * max(label) / 4` | It would raise the default of ordinary jobs with a few large labels |
| Limiting the grid's term to 1e-3 times the constant model's objective | This bug's target is already that large |
| A higher limit, or a factor of 1 instead of 10 | The term is an upper estimate from summaries. Whatever it overstates is an improvement that the job may omit |
