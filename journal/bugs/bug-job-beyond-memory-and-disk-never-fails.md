# A job that fits neither memory nor disk never fails

**Found by** a model tester, on real processes.

**Symptom.** Other programs fill the workers' disks. A job whose rows exceed their memory stays `running` without a round, and its attempt is aborted
every 2 s.

**Cause.** `RowStore._load_rows` releases the owned blocks before it refuses a batch. A smaller batch then fits, so `BlockLoader` never
marks the worker as full. Each attempt reloads all blocks, and reports the error as an ordinary `TransferFailure`.

**Fix.** A load also opens the owned blocks that were released, so it succeeds only if the batch fits beside them. An owner that lacks the memory in an
attempt says so and loses its blocks. They return through loads, which find its limit.

**Tests.** `test_job_ends_if_its_rows_exceed_the_memory` and `test_job_fails_if_its_loaded_rows_no_longer_fit` in
`tests/coordinator/jobs/test_job_waits.py`.

**Cost.** A worker with a full disk reads its rows again for each refused batch. Others check one key per owned block in each load.
