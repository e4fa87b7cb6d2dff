# Logistic L1 exceeded 1,500 rounds with counts and a short half-life

**Found by** an independent model tester, as a suspicion about warm starts.

**Symptom.** Chains of five windows were run against cold jobs, in one process.

| Input | Cold; warm rounds |
|---|---|
| Rare clicks, 60,000 binary features, weights of 0 and two columns near 1e4, 7 chains | 15 to 44; 13 to 91. No objective exceeded 2.2 times the constant model's |
| Hinge loss with sentinels, 6 chains | Similar. One cold and one warm job did not certify |
| Counts up to 500, and partitions that each weigh 1,024 times the one before, 4 chains | From 100. Three cold and two other warm jobs, one of each with squared loss, exceeded 1,500 |

**Cause.** Not the warm start. The gap falls steadily but slowly, with `F` far below the movement of the weights. Probably the rows with
large counts lose their curvature, and only the dense block adapts its metric to that.

**Attempts.** Of five logistic jobs, none certified in 600 rounds. With a lower `rho` while the movement exceeds `F`, one did. With the lower
limit of `hessian_share` from values of 64 on, none did, and with both, none. Nothing was adopted.

**Fix.** `rho` already fell while only `R` prevented the certificate, but a high curvature of the rows' steps and the decaying gain nearly cancelled that.
In the test's first job, `F` was 3e-11 and `R` 2e-4 in round 1,500. After round 200, `rho` now falls by at least 5% per round while `F` is below 0.3 times the
target gap and `R` is above the target. That job takes under 500 rounds instead of 1,623.

On six seeds that were not used for tuning, three of 12 cold and warm logistic jobs had exceeded 1,500 rounds, and the others took 560 to 1,481.
All now take 270 to 647. With squared loss, the maximum fell from 971 to 354. Hinge loss is exempt: among 300 hard inputs the rule
changed one result, from 902 to 1,067 rounds. A dense block of all 300 columns took 21 rounds, but does not extend to many features.

**Test.** `test_logistic_l1_certifies_with_counts_and_a_short_half_life` in `tests/solver/test_large_inputs.py`.

**Cost.** None for jobs of up to 200 rounds, whose steps are unchanged.
