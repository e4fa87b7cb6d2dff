# Logistic regression with L1 stalls on rare, weighted clicks

**Found by** a model tester, on real processes.

**Symptom.** On 50,000 rows with 0.1% clicks, counters and integer row weights, the gap of `--l1 1/n` is about twice its target from round 50 on. One
run certified after 1,390 rounds. Without the weights, the job takes 13.

**Cause.** The held slack and the L1 margin cost 0.76 of the target gap, and `F` stayed above the rest. `rho_scale` kept falling, which froze `F`, and the hold
disabled the rule that raises it. The first guess, the hold alone, was wrong: without it, four such datasets still took 89 to over 120 rounds.

**Fix.** While slack is held and `F` exceeds that rest, `rho_scale` does not fall, and that rule applies. [cold-rounds.md](../cold-rounds.md) has the figures and the failed attempts.

**Test.** `test_l1_certifies_on_rare_clicks`.

**Cost.** Up to three rounds in the jobs of `docs/convergence.md`, together with the changes against an unstable lasso.
