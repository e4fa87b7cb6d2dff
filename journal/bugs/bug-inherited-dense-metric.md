# A warm start kept the dense metric of deleted rows

**Found by** an independent model tester of the solver.

**Symptom.** With squared or hinge loss, a warm start did not certify after a partition with ten missing timestamps had
left the window. Without an intercept, a chain of warm starts grew from 12 to over 200 rounds.

**Cause.** An incremental warm start inherited the QR factor of the dense block's Gram matrix. It added the new rows but
could not subtract the retired ones, so `rho` stayed too large in their directions, in one case by 1e7.

**Fix.** The inherited factor serves only until the first pass in which all workers report. They measure the factor of the
present rows in that pass, and it replaces the inherited one. Computing all statistics again would also be correct, but
costs a full pass over the sparse entries.

**Test.** `test_warm_start_has_the_metric_of_a_cold_start` in `tests/solver/test_earlier_rows.py`.

**Cost.** One scan of the dense columns in the first pass of an incremental warm start that has dense features. The step's
message and the manifest each have a new field with a default.
