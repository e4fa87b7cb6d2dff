# Readers got models that were far worse than a constant

**Found by** the project's reviews (`stalls.md`), and reproduced by an independent model tester of warm starts.

**Symptom.** With sentinels of 9.2e18, `latest` had an objective of 1e12.

**Cause.** Every round was published before its evaluation. In 400 random hard jobs, single steps took a good model to up to 7e5 times the
constant model's objective. Each jump to more than 11 times followed a change of the dense metric on large values.

**First fix.** Only jobs with hinge loss or values above 64 withheld their models, and decided from the rows that a pass had reached.
Ordinary input got past that: with squared loss on 500 rows and 1,000 correlated columns, the second version had 12 times the constant
model's objective. `--method cocoa+` and a warm start's first model were exempt, and the largest offset was added to the limit.

**Fix.** Every job commits each model without a version number. The next commit publishes it only if the primal bound over all rows is at most
twice the constant model's objective, offsets included, plus the target gap. A sample of the rows is no evidence, because one row can dominate.
A cold job publishes its first model at once. Its intercept now fits the offsets; it used their mean, which one outlier could move arbitrarily.

Completing the evaluation in every round would keep a version for each round, but would wait for the slowest worker every time.
The leader does so only after four consecutive unevaluated models.

**Tests.** `tests/client/test_published_objectives.py`, `tests/client/test_uncertified_versions.py` and
`tests/simulation/test_partial_evaluations.py`.

**Cost.** Uncertified versions appear one round later. While every pass has an interrupted worker, only every fifth round publishes one,
and waits for that worker's evaluation. A cancellation or a timeout discards the models since the last version.
A warm start that ends uncertified can have no version. `round_history` lists a withheld model with the version 0, and with its bounds if it has any.
Plans have the new field `constant_loss_with_offsets`.

A job can end without an evaluated version if an interruption leaves its first model unevaluated and all later ones diverge.
`tests/faults/workload.py` then audits the job's first version.
