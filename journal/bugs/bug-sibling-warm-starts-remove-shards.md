# Warm starts from one promoted version removed each other's shards

**Found by** a model's review of the design, at 8ed01b67.

**Symptom.** Four such jobs took 61 s instead of 2.5 s, with 107 aborted attempts. Another run suspended a healthy server 573 times.

**Cause.** A server removed any host whose state had the parts that a new job starts from, on the assumption that its job had ended. The leader then suspended the server for all jobs, as after any error.

**Fix.** Jobs share the state, and only a stopped job loses its host. An error that a server returns makes only that job avoid it ([design](../reused-state.md)).

**Test.** `test_concurrent_warm_starts_from_one_version_abort_no_round`, `test_only_a_fault_of_the_server_suspends_it_for_all_jobs`.

**Cost.** If a warm start begins within a heartbeat of its source's end, the server keeps the source's host for 5 to 10 s more, unless it needs the memory.
