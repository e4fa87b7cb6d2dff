# Open: a slow import misses the revert that a concurrent import has seen

**Found by** the review of [an earlier fix](bug-slow-import-discards-loss-evidence.md). An independent model tester of imports reproduced it on real processes.

**Symptom.** A slow `--on-workers` import reads new files, which then move to a disk that is reverted to a snapshot. Another import commits first,
marks no file, and extends that disk's marker to its former size. The next `--replace` deletes the only copy of the moved rows and exits with 0.

**Cause.** A volume's state has only the inode and the size of its marker, so the state after the revert appears to succeed the one before it.

**Attempt.** [Retaining the slow import's states](bug-first-listing-of-a-disk-is-discarded.md) does not detect it, for the same reason. A count of losses in the history
was considered but not implemented: a rebased plan does not recompute its origins, so it would not apply the count.

**Workaround.** Run one `--on-workers` import of a dataset at a time.

**Test.** `test_file_that_moves_to_a_disk_that_is_reverted_during_an_import_is_kept` is expected to fail.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
