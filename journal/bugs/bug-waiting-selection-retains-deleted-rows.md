# A waiting selection retains deleted rows

**Found by** a model tester.

**Symptom.** While `train --where` waited for a worker, the rows of a deleted dataset stayed on the servers.

**Cause.** The selection leased a write sequence before it looked for a worker, and each repeated request kept that lease. The next import shared the write sequence.

**Fix.** It leases one only for a scan that has workers, or for its submission, and a failed scan gives it up.

**Tests.** `test_selection_that_waits_for_a_worker_retains_no_other_blobs`.

**Cost.** After a failed scan, the rows of an earlier scan for the same submission are selected again.
