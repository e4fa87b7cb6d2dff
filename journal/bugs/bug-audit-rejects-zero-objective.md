# The audit rejected an objective of 0

**Found by** an independent model tester of certificates.

**Symptom.** With squared loss and only labels of 0, `audit` reported "gap=5e-324, recomputed 0.0".

**Cause.** A gap is rounded up, and the tolerance of the comparison was relative to the bounds.

**Fix.** The tolerance includes the smallest normal number. This has no cost.

**Test.** `test_audit_accepts_an_objective_of_zero`.
