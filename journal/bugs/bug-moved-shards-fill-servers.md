# Shards that had moved away filled a server's memory

**Found by** an independent model tester who recorded requests under faults.

**Symptom.** Short pauses of one server at a time failed a job for lack of memory, although any two servers could hold
all shards.

**Cause.** A server kept every shard that it had hosted during the job, and its refusal of another counted as a
permanent error.

**Fix.** A server without room releases the shard that has been unused for the longest time, unless the current attempt
has used it. A refusal is transient, so the shard moves or the job waits for absent servers.

**Test.** `test_moved_blocks_and_shards_do_not_fill_a_node` in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** If the servers lose memory after a job's admission, the job waits, with the cause in its status, instead of
failing.
