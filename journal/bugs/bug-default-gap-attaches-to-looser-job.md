# `train` without `--gap` attached to a job with `--gap 1e-4`

**Found by** an independent model tester of the core. f43e12c did so only for a repeated `--job-id`.

**Symptom.** The command exited with 0 and a gap a thousand times its own default target.

**Cause.** Any target of 1e-4 counted as the default, because release 0.1.0 did not record whether a gap was given.

**Fix.** That exception applies only to jobs without partition digests, which earlier releases submitted. Only their id attaches to those.

**Test.** The first of `tests/client/test_job_attachment.py`.

**Cost.** Repeating a job id without its `--gap 1e-4` is refused, like any other change of options.
