# An audit has no backup tasks

**Found in** [a run at scale](../audit-at-scale.md), where the median worker ended its splits after 60 s and the last after 145 s.

**Cause.** A split moves to another worker only after a failure. A second copy would need the split's rows and the memory of its sums.

**Open.** No fix was attempted. `test_idle_worker_repeats_the_split_of_a_slow_one` in `tests/client/models/test_audit_runners.py` is expected to fail.
