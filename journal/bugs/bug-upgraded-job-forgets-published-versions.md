# A job that ends during a rolling upgrade denies its versions

**Found by** a model's reading of [the same mistake](bug-cold-restart-forgets-published-versions.md), and reproduced on real processes.

**Symptom.** A job of f43e12c was cancelled after the upgrade of its leader and before that of its worker. Its result had no version or gap,
although its history listed evaluated versions. This state lasts until the last worker is upgraded.

**Cause.** `recompute_job_sums` cleared `Job.evaluated_version` to discard a dual bound that [may be wrong](bug-inherited-wrong-sums.md).

**Fix.** It sets `Job.is_dual_bound_stale` instead, so no later gap uses that bound. The job reports the version as the model stores it,
like a job that ended before the upgrade. `audit` shows whether f43e12c computed it correctly.

An active job of 3a6c01a is planned again and begins a new history, so it still reports only its new versions.

**Test.** `test_job_cancelled_during_the_upgrade_reports_its_last_evaluated_version` in `tests/compatibility/test_rolling_upgrade.py`.

**Cost.** None.
