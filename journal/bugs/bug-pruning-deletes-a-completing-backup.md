# A pruning deleted a backup that had just completed

**Found by** a model tester who read the code. It was reproduced by pausing 0.4.0's store between two listings.

**Symptom.** A backup succeeded, and a concurrent `--keep-last 7` deleted it without reporting that, although only two existed.

**Cause.** The pruning deleted every incomplete backup below the newest, and that one completed after the listing.

**Fix.** An incomplete backup is deleted only below the oldest retained one, where a complete one would be deleted too.

**Tests.** `test_backup_that_completes_during_a_pruning_is_retained`.

**Cost.** The files of a killed backup stay for up to N runs instead of one.
