# The lasso became unstable at a small `rho`

**Found by** a model tester, as a lasso on revenue with a gap of 0.018 after 600 rounds. The lasso on goodbooks also took 53 rounds, where release 0.3.0 took 16.

**Symptom.** Near the end of a job, `F` grew by orders of magnitude, and on goodbooks the objective doubled.

**Cause.** Once `rho` dominates a step's curvature, an over-relaxation of 1.9 is unstable together with the anchor step. The safeguard ignored any `F` below
a tenth of the gap, which with L1 is about the objective. Its damping also left a rotation of the weights.

**Fix.** Below 2^27 nonzeros, the over-relaxation falls with the measured curvature. A fourfold `F` with a worse objective is a stall, whatever the gap. Stalls move the anchor toward
the weights' average with every loss. [cold-rounds.md](../cold-rounds.md) has the figures.

**Test.** `test_lasso_on_revenue_stays_stable_at_a_small_rho`.

**Cost.** Up to three rounds in the undisturbed jobs of `docs/convergence.md`. The lasso by advertiser with 30% absent takes 48 instead of 44 on its seed, and 43 instead of 42 and 43 on two others.
