# No command removed a lost job archive or round history

**Found by** an independent model tester of the storage fixes. f43e12c has it too, at least for a history.

**Symptom.** After one flipped bit on SQLite, a drain never reached 0. With the archive lost, no garbage was collected.

**Cause.** The root kept the reference for 16 or 500 further jobs.

**Fix.** For 60 s after the deletion of a model or dataset, and while a live server is draining, the leader removes the references
to job records that all servers report as absent. If it still has one in memory, it stores it again.

**Test.** `test_deletion_or_drain_removes_a_lost_job_record`.

**Rejected.** Removing them at once: a failed read would then delete the last copy.

**Cost.** A removed record does not return with its disk. In that time, and only if blobs are missing, the leader calls each
server once more per second.

**Temporary faults.** A record counts as lost only if every known server, live or not, reports it as absent, and a read error counts as
present for 120 s. `test_deletion_keeps_a_job_record_whose_last_copy_is_temporarily_unavailable` passed without a change.
