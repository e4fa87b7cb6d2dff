# Errors that only large jobs have

## Problem

With 2.1e9 rows, a refresh missed its gap and then diverged ([run 3](target-size.md#run-3-a-quarter-of-the-rows-at-01fade1e)). No local job had shown that.
Figures are single runs in one process, unless they name a run. "The logs" are 3.3e7 hashed raw rows with 2^22 features, on 64 workers of which backup tasks replace 3 in each pass.

The stored summaries of that run gave the lead: the largest column alone had 78% to 94% of `R`. Its sum was 3% to 7% of the one before each pass, and its weight changes fitted an hour of day.
Such a column starts a refresh at 50,000 to 300,000, and the workers' slopes must cancel that to 0.3%. Its `rho_j` is 0.3% of `H_j`, so the same error also moves its weight by tenths, and the next pass overshoots.

Wrong guesses: the Newton step, the backup tasks' missing momentum, the low warm `rho_scale`, and the peak of `hessian_fraction`. The controller was not the cause.

## Four causes

| Cause | Why only large jobs | Change | Its gain alone |
|---|---|---|---|
| `S_kj` of an uncoded column was summed row by row in float32. Equal weights repeat one rounding error, so the fractions summed to 1.02 and 1.08 | It needs about 1e6 rows of a column on one worker. A dictionary samples 8 files, so it lacks most hours. The first refresh was probably spared because its new dictionary had its hour | Dithered rounding. Compact records dither their bfloat16 too, which was not measured alone | `test_large_columns.py`: the gap rose from 2e-3 to 110 in 9 passes, and now the second pass certifies. Run 4 certified three refreshes in one pass each |
| A private float32 offset grows to minus the slope, about 30, while a step adds 7e-6. The steps are skewed, so their rounding is biased | The bias is per row | A thread moves its progress into its offsets every 2^16 to 2^19 rows, in 0.13 ms for 2^17 records | The same test leaves 0.3% of the sum instead of 5% |
| A backup task had ten consecutive hours. The hours' columns sum to the intercept's, so it could not cancel slopes in other proportions | The error is a fraction of the starting sum, which grows with the rows | Interleaved runs of 131,072 rows, also for spare copies and for the blocks of a lost worker | With all rows of the logs in 16-way tasks, 1,576 falls to 32 or 38 instead of 149. Stripes give 29, but read every chunk of the duals |
| A pass shuffled its tiles in strided slices, which were the same in every pass. The local model ended on the duals of one slice, which share an error | It needs 4.2e6 rows on a worker | A slice has a random tile of each group | 6e6 Criteo-like rows on one worker: a gap of 1.1e-5 instead of 1.4e-4 after five passes, and with one thread 3.4e-6 instead of 1.1e-4 |

The last was the regression against 0.3.0 after four rounds. It was found by turning off the Newton step, the ranked copies, the threads and the slices in turn.
The leader's debug line `pass_summed` now has the sums of the fractions and the largest errors. It led to the third cause, after run 4.

## A refresh without those errors

The logs are too small for the four causes. Three hours of the logs certify in one pass, with 6.1e-5, 7.7e-5 and 7.3e-5, and the cold job takes 6 rounds. A quarter of those rows gives 5.4e-5 to 5.6e-5 with another seed, and about the same `R`.
Of the 7.7e-5, 2.9e-5 is `P(w1) - P*`. If that first pass lacks 3 or 16 workers, the second certifies with 3.1e-5 or 3.3e-5.

| Tried on that hour | Gap, times 1e5 | Why not |
|---|---|---|
| A first `hessian_fraction` of 0 | 7.4 | It cost one or two rounds in 13 of 32 small warm jobs, and saved none |
| With that, `warm_rho` 0.25 or 0.8; a first gain of 0.7 | 7.7, 7.4; 7.2 | Little gain |
| With that, a starting step with `f` = 1.5 or 3; a `curvature_factor` of 0.7 | 7.4, 8.5; 8.1 | No gain |

**The certificate cannot remove the frequent columns' term cheaply.** A repair of all duals changes every other column too, so it needs another pass, or an exact Gram matrix of 1,024 columns.
A repair of only the leader's 65,536 sampled rows is a true bound, but their duals sum to about the error that they would have to cancel.

**Not measured:** a worker that streams most of its rows. Its last window may lack some hours, whose slopes would then not cancel.

## The lasso with 4e9 rows

On 16 workers, the objective was final in round 9 and then rose, while `max|v_j|` fell by only a quarter per round. 1.6e7 Criteo-like rows with `l1*n` = 2.5 reproduce that.
Once `rho_scale` is about 0.01, a wider L1 margin moves the rare weights far. That raises the norm by which the margin is divided, so the margin oscillated with a growing amplitude.

| Change | Rounds |
|---|---|
| Before | Uncertified after 25. With 8e5 rows and `l1*n` = 0.3, after 60 |
| The margin does not widen while `F` and the step length meet the target | 15. Fourteen small jobs took the same rounds as before |
| Also, the lower limit of `hessian_fraction` shrinks once `F` is far below the target | 13, and the second job 25. But goodbooks took 29 instead of 20, so this needs 2^27 entries |

With `l1*n` = 1, a replaced worker in each pass and only the first change, the large job was still uncertified after 40 rounds: one constraint of a frequent feature was violated by 40%.
Bounding `|w*|_1` by `P / l1` instead of scaling the duals gives no better bound, and collinear columns allow no bound for each weight.

## Small hinge jobs

A selection of 200 rows stalled at 1.9e-7. That was a regression: the [term against hinge noise](newton-step.md#each-change-by-itself) raised `rho_scale` to 600, because `F` is linear in the error and `R` quadratic.

| Variant | Rounds to 1e-7 on such tables |
|---|---|
| 0.3.0, 16 seeds | 32 to 74 |
| With the term, 16 seeds | 73 to 176, and 8 uncertified after 600 |
| The term only while `F` exceeds 1e-4 of the constant model's loss, 4 seeds | 51 to 112 |
| **No term in a job that repeats its pass**, 8 seeds | 46 to 85 |
| Also without the Newton step | 35 to 97, with a median of 38 |

Two jobs with one pass per round took 65 and 112 rounds to 1e-6 with the term, and 60 and 133 without it.

## Tests

| Test | Change |
|---|---|
| `test_survivor_reads_few_ranges_of_the_duals_of_a_lost_worker` | It allowed 4 ranges. Now `test_survivor_reads_long_ranges_of_the_duals_of_a_lost_worker`, which requires a mean range of 0.7 chunks |
| `test_conditions_keep_the_sampling_rate` | Hinge loss has its gap of 1e-7 again |
