# Squared loss did not certify if all nonzero labels had decayed

**Found by** a model tester, on real processes.

**Symptom.** A week of rows had no revenue in the last 40 hours. With `--loss squared --half-life 1h`, the gap stayed hundreds of times above its
target.

**Cause.** The default gap is 1e-3 times the decayed constant loss, and at least ten times the rounding error. That error omitted the grid of the duals.
Its unit follows from the largest label and the largest weight, so a row that is over 30 half-lives old keeps a dual of 0, and its whole loss stays in the gap.

**Fix.** `estimate_rounding_error` includes the grid. A dual's error `e` leaves `e^2 / (2 * weight)`, but at most the row's loss. That is summed over the partitions
and their time intervals, whose rows have similar weights. The gaps stay true, and a stated `--gap` is unchanged.

With 5,000 and 100,000 rows, twelve ages from 0 to 100 half-lives all certify, in at most 7 rounds. The default rises from an age of about 24 on, and from 30 on the constant model meets it.

| Rejected | Why |
|---|---|
| A smaller unit | A dual's limit is proportional to its weight, and is 0 below 2^-49 of the largest one |
| One bound for all rows, `rows * unit * max(label) / 4` | It would raise the default of ordinary jobs with a few large labels |

**Tests.** `test_squared_loss_certifies_if_all_nonzero_labels_are_old`, `test_default_gap_covers_labels_whose_duals_are_below_their_grid`.

**Cost.** The default can also rise for billions of rows with a very large label, where the grid leaves over a tenth of the former default. That follows from the formula, and was not run.
