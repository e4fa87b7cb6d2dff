# A selection waits for minutes for rows that were deleted during its scan

**Found by** a model tester, with seed 78 of the simulator's extension `limits`.

**Symptom.** One server is absent, and a window expires a partition while `train --where` waits for its scan or runs it. The submission stayed pending for over 90 s, and so did all later selections of that dataset.

**Cause.** A scan retains no rows, so they are collected. With an absent server, a worker cannot tell that, and each read waits for its timeout of 60 s. The operation is restarted three times, on each worker,
and each waiting selection then repeats the scan with its own obsolete partitions. With all servers, the scan failed at once and lost all its results.

**Fix.** A scan omits the partitions that have left its datasets, and checks for further ones every second. It abandons only the requests that have one. The other results stay, and the client's next request selects the rest.
The cost is a set of the datasets' block lists per scan and per change.

**Rejected.** Retaining the rows would let a waiting selection delay their erasure. Restarting the whole scan would starve one that is longer than the interval between imports.

**Test.** `test_selection_is_submitted_if_a_partition_is_collected_during_its_scan`.
