# A warm start scheduled blocks that had left the job

**Found by** an independent model tester of warm starts, who also suspected the second path from the code.

**Symptom.** A slow worker died while it loaded a sliding window's warm start, and the job failed with an `IndexError`.

**Cause.** The commit of the statistics removes the retired blocks from the manifest. The leader repeated a failed load
with its original block ids, and looked those up in the new manifest. `return_blocks` likewise gave lent blocks back to
their first owner although they had been dropped.

**Fix.** After a failed load, the leader asks the scheduler for a new batch. `return_blocks` ignores dropped blocks.

**Tests.** `test_load_of_retired_blocks_fails_after_the_statistics` in `tests/coordinator/jobs/test_failing_workers.py`, and
`test_lent_blocks_that_have_left_the_job_are_not_returned` in `tests/scheduling/test_assignment.py`. The second path was
not reproduced with real processes.

**Cost.** None.
