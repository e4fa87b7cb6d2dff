# Two short refusals release old versions

**Found by** a model tester.

**Symptom.** A disk was full twice for a few seconds, 50 s apart, while a job had no worker in between. The older versions of every model lost their rows and duals. No release had this bug.

**Cause.** The job measured the time between its first and last refusal, including any wait. One full and one stopped server counted as full servers, and a killed import's lease outlasted the timeout.

**Fix.** Only consecutive refused rounds count, the servers confirm each refusal, and a release must make room for the refused write ([decision](../collection-at-the-limits.md#old-versions)).

**Tests.** `tests/coordinator/jobs/test_old_versions.py`, which also has the scenarios of `test_job_on_full_servers_frees_the_duals_of_old_versions`. The simulator accepted a release at any time in a seed with a `full_disk` fault. It now requires an active job and recorded refusals for the whole timeout, and one of these tests breaks that rule.

**Cost.** A job on full servers waits 135 s instead of 45 s, and longer if its rounds take over 15 s. Each refused round adds one small request per server.
