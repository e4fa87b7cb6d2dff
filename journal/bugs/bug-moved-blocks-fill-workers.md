# Blocks that had moved away filled a worker's memory

**Found by** an independent model tester who recorded requests under faults.

**Symptom.** After about six short pauses of one worker at a time, a job failed for lack of memory on workers with 2.5
times its need.

**Cause.** A worker released blocks only when a job started, and got other blocks after each eviction.

**Fix.** Each load names the blocks that the worker owns. If the load does not fit otherwise, the worker discards all
rows and reads only those and the new ones. Releasing single blocks would free little, because blocks that were loaded
together share their arrays.

**Test.** `test_moved_blocks_and_shards_do_not_fill_a_node` in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** A load request has a new field. A worker that reaches its memory limit reads its own rows again.
