# Other time options hide shared rows

**Found by** a model tester.

**Symptom.** A job on two datasets of one log, of which one ignored the time or had another resolution, certified 3,000 rows of 1,500.

**Cause.** A row's hash includes its interval, and the digest of the options that makes such rows comparable by their features omitted the time options. That comparison also covered only whole files.

**Fix.** A job compares the datasets' `compute_read_digest`, and partitions with other options by anchors of their features ([decision](../reordered-rows.md)).

**Tests.** `test_job_finds_shared_rows_that_were_read_with_other_time_options`.
