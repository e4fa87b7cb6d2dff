# The reported gap froze while models were withheld

**Found by** a model's review of the fix for [diverged versions](bug-diverged-versions.md). No release had the bug.

**Symptom.** On a table with sentinels, `train` printed `gap 6.93e-01` for 13 rounds whose gaps were between 9 and 100, and
`dualgap_job_gap` had the same value. A warm start with `--l2 10 --max-rounds 1` had no such sample. Its error said only "no version
has a gap", although its model had one, and `latest` was still the previous job's version.

**Cause.** All three read `Job.evaluated_version`, which a withheld model does not replace.

**Fix.** `Job.withheld_gap` holds that gap until the next evaluation. The metric and the progress line show it, and the error
names it. The error also says that the latest version may be from an earlier job. The job's `version`, `gap`, `primal` and `dual` still
describe one published version, or are null.

**Tests.** `tests/client/test_unpublished_gaps.py`.

**Cost.** One field of at most 22 bytes for each job in the root.

**Refuted.** `train`, `--output` and `train_model` never returned an earlier job's model: they use only the job's own version.
`committed_at` precedes the publication by one pass, but it is the time of the commit, and preceded the certificate by as much in 0.2.0.
