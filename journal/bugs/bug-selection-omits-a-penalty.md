# A selection omitted a listed penalty

Found by an independent model tester of the solver.

**Symptom.** `--l2 10/n,0.001` trained one candidate, or the weaker one first, with negative sampling, `--half-life` or a file in two datasets.

**Cause.** The candidates were resolved with the sum of the stored weights, and the job with its own weight sum, so distinct penalties looked equal.

**Fix.** `compute_weight_sum` uses the same steps as `create_plan`.

**Test.** `test_selection_resolves_penalties_with_the_weight_sum_of_the_job` in `tests/client/test_requested_objective.py`. The original
reproduction samples a logistic job. Its `n` is now the stored weight sum (bug-negative-sampling-overpredicts.md), so its two penalties
really are equal. An independent model tester confirmed that. The test uses the hinge loss and a half-life.

**Cost.** Two more merges of summaries when a selection is submitted.
