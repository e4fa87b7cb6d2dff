# An estimator raised an error at max_iter

**Found by** an independent model tester of versions.

**Symptom.** With a paused worker, `ElasticNet(max_iter=2)` raised `NotCertifiedError` instead of warning.

**Cause.** The first version had no gap and the second model was withheld. The estimator took a job without an evaluated version for one without a model.

**Fix.** A gap of any round, also of a withheld model, shows that the job trained. The estimator then warns and has the latest version,
with an infinite `dual_gap_` if that version has no gap.

**Test.** `test_estimator_warns_if_only_withheld_models_have_a_gap`.

**Cost.** One more request in that case.
