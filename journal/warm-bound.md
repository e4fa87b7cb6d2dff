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
Newton step `d`. Up to ten times the target gap nothing changes. Above it, `rho_scale` rises in proportion, up to the cold value. That rule is the same for every loss; hinge loss
already starts above its cold value. The estimate omits the dense block.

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
