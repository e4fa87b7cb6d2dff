# `--method cocoa+` stopped after 1,002 rounds while its gap was falling

**Found by** a model that measured how long the tests' "endless" jobs run.

**Symptom.** On 600 rows with 20 real-valued columns, jobs with `l2` from 1e-12 to 1e-6 all failed with "the gap has made no
progress for 1002 rounds". With 1e-6 the gap had fallen from 0.27 to 0.03. Tests that keep such a job running raced with its end.

**Cause.** The stall rule uses an estimate of the gap, or the length of the step if that is larger. In the first step of this
method it recorded 4e-7, where the true gap was 0.6, so no later value counted as progress.

**Fix.** The rule ignores that step. The default method is unchanged.

**Test.** `test_textbook_job_continues_while_its_gap_falls_slowly` in `tests/solver/test_endless_jobs.py`.

**Cost.** None.
