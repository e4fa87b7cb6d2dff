# A large L1 model fails a penalty selection after its first candidate

**Found by** a review of the [memory budget](../memory-budget.md).

**Cause.** A worker evaluates models of up to half of its memory. Admission checks that only without L1, because with it the number of nonzero weights is unknown
until a candidate is trained. Counting all features would refuse selections that work.

**Open.** No fix was attempted. `test_l1_selection_of_a_large_model_certifies_or_is_refused_at_submission` in `tests/coordinator/jobs/test_memory_limits.py` is expected to fail.
