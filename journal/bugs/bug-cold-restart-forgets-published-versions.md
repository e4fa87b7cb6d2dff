# A job that ends just after its cold restart denies its versions

**Found by** an independent model tester of gaps.

**Symptom.** A warm start was cancelled between its cold restart and the next evaluation. Its result had `version` and `gap` null, and the
error said that no version has a gap, although `latest` was this job's evaluated version.

**Cause.** `Job.evaluated_version` is both the reported version and the source of the best dual bound. The restart cleared it to discard the bound.

**Fix.** The restart keeps the version and sets `Job.is_dual_bound_stale`, which the next evaluated version clears.
[Recomputed sums](bug-upgraded-job-forgets-published-versions.md) do the same.

**Test.** `test_job_cancelled_after_its_restart_reports_its_last_evaluated_version` in `tests/simulation/test_cold_restart.py`.

**Cost.** One more field with a default in a job's record.
