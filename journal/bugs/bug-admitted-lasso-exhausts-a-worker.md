# An admitted lasso job exhausts a worker

**Found by** a model tester, on real processes.

**Symptom.** With 2e7 distinct features, the manual gives 1.13 GB. A lasso job peaks at 2.0 GB, and a worker with 1.5 GB is killed about every third
round. Hinge loss and the elastic net need as much, and logistic loss with L2 1.35 GB.

**Cause.** `admit_job` and `compute_resident_bytes` in `training/memory.py` assume 40 bytes per feature for every job.
`RowStore._estimate_required_bytes` counts no features.

A second cause was the allocator, which kept up to 1 GiB of free pages and any holes below them. Hinge loss with L2 needs no more per feature than logistic loss.

**Fix.** `estimate_feature_bytes` follows the objective, the values, the threads and the numbering, and admission and the worker both use it. A worker
refuses rows whose counted features do not fit, before it allocates their records. A thread trims the heap near the limit. [The design](../memory-budget.md) has the measurements.

**Tests.** `tests/training/test_feature_memory.py`, `test_worker_refuses_features_that_admission_has_underestimated` in
`tests/worker/test_operation_memory.py`, and `tests/cluster/test_heap_monitor.py`.

**Cost.** Jobs near the limit that sometimes survived are refused. Cold statistics have one more call of the solver's thread.
