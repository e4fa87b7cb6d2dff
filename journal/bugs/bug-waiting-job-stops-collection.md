# A job that waited for a worker stopped all garbage collection

**Found by** a model tester of the operator's tools, at 8ed01b67.

**Symptom.** While a job waited in a cluster without workers, the rows of later imports stayed on the servers after their deletion.

**Cause.** The round held its write sequence during the wait, and the GC watermark never passed a held one.

**Fix.** Every held write sequence is a lease, which the watermark passes. A round takes its lease after the wait, and a later wait lets it expire ([design](../collection-at-the-limits.md)).

**Test.** `test_job_that_waits_for_a_worker_retains_no_other_blobs`, `test_held_write_sequence_protects_only_its_own_blobs`.

**Cost.** A round that waits for workers for over 60 s between its pass and its evaluation repeats the pass.
