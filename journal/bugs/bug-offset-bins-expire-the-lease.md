# A penalty selection on thousands of partitions with offsets deposed each leader

**Found by** an independent model tester of gaps. f43e12c has no offset bins, and passes.

**Symptom.** On 4,000 partitions, `train --l2 A,B --validation-dataset` exited with 4 after three elections, and reads waited 4 s.

**Cause.** Each partition has about 100 offset bins. `compute_weight_sum` merged all of them twice on the leader's event loop, for longer
than the lease. The merge sorted and converted Python tuples in single calls, which hold the GIL even in a thread.

**Fix.** The weight sum is computed in a thread. It and the search for class labels omit the bins. The remaining merge converts one
partition at a time, and sorts in NumPy, with the same result. The case then had no election, and its slowest read took 0.7 s.

**Tests.** `tests/training/test_planning_with_offset_bins.py`.

**Cost.** None.
