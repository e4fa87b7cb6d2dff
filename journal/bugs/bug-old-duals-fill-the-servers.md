# The duals of old versions filled the servers

**Found by** a model's run with 4e9 rows, four models and 40 servers ([record](../brief-size.md)).

**Symptom.** Servers refused writes, and rounds took 80 to 100 s. On servers that stay full, a job never commits.

**Cause.** A model retains the rows and duals of up to eight versions, and frees them only at a new version, which needs space.

**Fix.** A job whose writes are refused for 45 s frees the rows and duals of all versions that are not pinned, the latest or the newest certified ([design](../collection-at-the-limits.md#old-versions)).

**Test.** `test_job_on_full_servers_frees_the_duals_of_old_versions`. The run with 4e9 rows was not repeated.

**Cost.** Those versions can no longer be audited. Servers that are too small for the rows and each model's newest duals still make a job wait, with their error as its reason.
