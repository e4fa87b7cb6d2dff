# A job's clock restarted with each leader

**Found by** independent model testers of histories and of operations.

**Symptom.** With several coordinators and no worker, a job with `--timeout 10` was active after 60 s. After 15 s without a
leader, the dashboard called a job stalled for the rest of its run, and `dualgap_job_commit_age_seconds` stayed at the downtime.

**Cause.** A new leader continued from the elapsed time of the job's last round. The health checks took the submission time plus
that elapsed time for the time of the last commit.

**Fix.** A new leader starts from the job's age by the wall clock, or from the committed elapsed time if that is larger, and
continues with its monotonic clock. The status has the leader's value for each active job, and the commit age is the difference
between two readings of that one clock. The end of a validation counts as a commit.

**Tests.** `tests/coordinator/jobs/test_job_clock.py`, and `test_a_coordinator_whose_clock_is_ahead_reports_no_stall`.

**Cost.** `train_seconds` and `--timeout` include outages. A difference between two leaders' wall clocks shifts the timeout by that
much, since no other clock survives a restart of all coordinators. The status has the new field `job_elapsed_seconds`.
