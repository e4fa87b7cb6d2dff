# An admitted lasso job exhausts a worker

**Found by** a model tester, on real processes.

**Symptom.** With 2e7 distinct features, the manual gives 1.13 GB. A lasso job peaks at 2.0 GB, and a worker with 1.5 GB is killed about every third
round. Hinge loss and the elastic net need as much, and logistic loss with L2 1.35 GB.

**Cause.** `admit_job` and `compute_resident_bytes` in `training/memory.py` assume 40 bytes per feature for every job.
`RowStore._estimate_required_bytes` counts no features.

**Open.** `test_lasso_is_refused_if_its_features_exceed_the_memory` in `tests/training/test_known_issues.py` is expected to fail. It traces the
allocations of a solver with 200,000 features, 91 bytes for each, and passes with an estimate of 85.
