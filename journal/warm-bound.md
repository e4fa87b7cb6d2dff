# A warm start that is never much slower than a cold one

## Problem

A warm job should take at most 1.2 times the rounds of the cold job on the same rows, plus 2. `benchmarks/warm_bound.py` checks that on a seeded family of hourly logs.
With L1, refreshes took up to three times the cold rounds there, and [far more](bugs/bug-slow-warm-l1-refresh.md) on a model tester's rows.

With a smooth loss and no cycle, a job lowers `rho_scale` in every round, and needs the large first values while its error is large. A warm start began at 1/15 of the cold value,
which assumes an error near the target gap. Nothing checked that. The refreshes of `docs/convergence.md` have 1 to 6 times the target, but one that replaces a 24th of a weakly penalized model's rows can have 50.

## Options

Rounds are geometric means over seeds 0 to 119 of a milder first version of the family, with the number of refreshes above the bound in parentheses. Each cell has 20 seeds.

| First `rho_scale` | Logistic L1 | Lasso | Documented refreshes: logistic L1; elastic net; lasso | Verdict |
|---|---|---|---|---|
| Cold jobs | 14.0 | 11.8 | | |
| 1/15, as before | 13.3 (4) | 8.1 (3) | 6, 6; 4, 4; 10, 7 | |
| The cold value | 10.8 (0) | 8.3 (0) | 9, 6; 5, 5; 10, 8 | Up to 50% more rounds in ordinary hours |
| 1/15, raised after the first pass by its movement | 11.2 (1) | 7.1 (0) | 6, 6; 4, 4; 10, 7 | That pass has already added noise. 7 of 160 further seeds missed the bound |
| The cold value, lowered after the first pass | 10.7 (0) | 7.9 (0) | 7, 6; 4, 4; 9, 6 | Four of five ordinary refreshes of an elastic net took two passes instead of one |

The first pass thus decides both cases, so the error must be known before it. **Each shard now measures it with the statistics**, as `sum_j H_j * d_j^2` for the diagonal
Newton step `d`. Up to five times the target gap nothing changes. Above it, `rho_scale` rises in proportion, up to the cold value. That rule is the same for every loss; hinge loss
already starts above its cold value. The estimate omits the dense block.
Ordinary refreshes of the main job measured 0.9 to 2 times the target, and the ratios 4 and 10 gave the same means.

**Cost.** One more solution of each column in a warm start's statistics: 11 to 13 ns per column in a microbenchmark, which is 0.1 core-seconds for a server with 2^23 columns.

## Logistic loss with L2

Three of 80 seeds missed the bound, all after bots.

| Change | Result |
|---|---|
| **A job that discards its weights has the cold controller.** It had the cold `rho_scale`, but no peaks of `hessian_fraction` | Two of the three: 17 rounds instead of 19, and 12 instead of 15 |
| **The starting Newton step changes a margin by at most 1 per feature.** It uses the curvature of the mean label, and made a model worse than the constant one | The third: 16 instead of 19. Two of 12 events on 1e6 rows took one or two fewer, and none more |
| Peaks in every warm start that is far from the solution | No miss among the 80, but 10 of 24 events on 1e6 rows took one or two more rounds. Rejected |
| No starting step | Ordinary hours took 3.8 rounds instead of 3.1 |
| Never discard the weights | No gain |
| Up to twice the cold `rho_scale` | One miss fewer, and another one more |

## Result

| Seeds | Above the bound with a constant first `rho_scale` | Now |
|---|---|---|
| 150 of 0 to 179, without hinge loss, used for tuning | 12 | 2, with a ratio of ten. One of them meets it with five |
| 24 ridge jobs after bots, with lists and weights of a wide range | 8 | 0 |
| 1000 to 1299, run once after the last change | Not run | 0 |

The documented refreshes kept their rounds. A model tester's ridge job, with 237 rounds warm and 36 cold, left no script; the second row imitates it, but its worst case was 58 against 32.

With only L1, 0.1% clicks and widely varying weights, the first pass can raise the objective tenfold, cold or warm. The other miss, seed 1, then stalled with `F` just above the target.
After [the fix of that stall](bugs/bug-l1-stalls-on-rare-clicks.md) it takes 37 rounds against 43, and seeds 1000 to 1119 all still meet the bound.

**Open.** Counts vary by about two rounds with the rounding, and the closest seed is at 99% of the bound, so other seeds may miss it narrowly.
A warm start [with sentinels](bugs/bug-warm-start-fails-with-sentinels.md) is unchanged, because hinge loss never had the small `rho`.
