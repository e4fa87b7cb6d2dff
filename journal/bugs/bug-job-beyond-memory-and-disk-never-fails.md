# A job that fits neither memory nor disk never fails

**Found by** a model tester, on real processes.

**Symptom.** Other programs fill the workers' disks. A job whose rows exceed their memory stays `running` without a round, and its attempt is aborted
every 2 s.

**Cause.** From reading: `RowStore._load_rows` releases the owned blocks before it refuses a batch. A smaller batch then fits, so `BlockLoader` never
marks the worker as full. Each attempt reloads all blocks, and reports the error as an ordinary `TransferFailure`.

**Open.** `test_job_ends_if_its_rows_exceed_the_memory` in `tests/coordinator/jobs/test_known_issues.py` is expected to fail. It runs in the
simulator, and passes with a free disk.
