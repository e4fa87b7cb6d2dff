# Readers got models that were far worse than a constant

**Found by** the project's reviews (`stalls.md`), and reproduced by an independent model tester of warm starts.

**Symptom.** With sentinels of 9.2e18, `latest` had an objective of 1e12.

**Cause.** Every round was published before its evaluation. In 400 random hard jobs, single steps took a good model to up to 7e5 times the
constant model's objective. Each jump to more than 11 times followed a change of the dense metric on large values.

**Fix.** A job with hinge loss or values above 64 commits each model without a version number, and publishes it with the next commit
if the pass shows at most twice the constant model's objective. Any other job switches to that after one such model.

**Test.** `tests/client/test_uncertified_versions.py`. The fault checker now counts withheld rounds when it compares numbers with rounds.

**Cost.** Those jobs' uncertified versions appear one round later, and `round_history` lists a withheld model with the version 0.

**Remaining.** Another job can publish one model above the limit. If workers were interrupted, the decision rests on the rows that they
reached. `--method cocoa+` publishes every model. Withholding in all jobs would delay every version by a round.
`tests/client/test_published_objectives.py` has a strict xfail for each method: squared loss on 500 rows and 1,000 correlated columns.
With the default method, its second version has 12 times the constant model's objective.
