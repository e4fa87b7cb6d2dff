# A penalty selection with `--where` counted expired holdout rows

**Found by** a model tester.

**Symptom.** The holdout had one file in which some rows matched, and one in which all matched and half had expired. The holdout losses included the expired rows, so the job published another candidate.

**Cause.** Workers had two evaluators, and a request's first block chose one for all its blocks. The one for selections applied the window only to blocks with a filter, and a block whose rows all match has none.

**Fix.** That evaluator is deleted. Every evaluation [filters and scans its blocks as a job does](../selected-rows.md).

**Tests.** `test_jobs_holdout_losses_and_evaluations_use_the_same_rows`.

**Cost.** See that entry.
