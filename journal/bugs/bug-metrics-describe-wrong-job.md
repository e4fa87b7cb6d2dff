# The metrics described the wrong job

**Found by** independent model testers of the clients and of operations.

**Symptom.** After a suspended job resumed, `dualgap_round_*` stayed at the last round of the job that had suspended it. After a
leader's clock went back, a model's failed job was hidden behind its earlier certified one, and no alert fired.

**Cause.** Both selected the job with the latest submission time.

**Fix.** A model's newest job follows from the stored order. Each round records the root's sequence number in its job, and the round
series use the job with the largest.

**Tests.** `test_round_series_follow_a_resumed_job` and `test_the_newest_job_does_not_depend_on_the_wall_clock`.

**Cost.** One integer per job, `round_sequence`, with the default 0.
