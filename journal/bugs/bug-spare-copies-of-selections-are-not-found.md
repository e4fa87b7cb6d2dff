# Other jobs do not find the spare copies of a selection

**Found by** a model tester, by reading. A test in the simulator repeats it.

**Symptom.** After a job with `--where`, a worker reports its spare copies under keys that only that selection has. The next job on the whole dataset,
another selection and `evaluate` do not know that it has those blocks. That costs only transfers.

**Cause.** `CacheBlocks` stored a block under `block.key`, and every other write of the cache under `block.cache_key`.

**Fix.** It uses `cache_key` too, which has no cost. Cache files with the former keys expire with their rows.

**Test.** `test_spare_copy_of_a_selection_is_reported_as_the_stored_block`.
