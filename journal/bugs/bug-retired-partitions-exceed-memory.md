# A warm start failed for memory where the cold job fitted

**Found by** an independent model tester who recorded requests under faults.

**Symptom.** A window filled 75% of the workers' memory. After 4 of its 10 partitions were replaced, the warm start was
admitted and then failed.

**Cause.** Workers load the retired partitions beside the current ones to subtract them, and no estimate counted those.

**Fix.** If both do not fit into 80% of the available workers' memory, the warm start computes its sums from the
current rows.

**Test.** `test_warm_start_omits_retired_partitions_that_do_not_fit` in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** Such a warm start has a statistics pass over all rows.
