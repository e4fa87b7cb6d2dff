# The errors of a loss name the wrong version, or none

**Found by** a model tester.

**Symptom.** A promotion of lost weights to a protected model named the number that the new version would have had. After a loss of duals, a backup failed with only a digest.
The manual said that any missing blob fails a backup, and to delete versions, which no command does.

**Cause.** The protection reads the weights of the uncommitted version. The client of a backup knows only a list of blobs.

**Fix.** The first error names the retained versions that have those weights. For the second, the leader names the datasets, versions and jobs that reference the blob or an unreadable record.
The remedy for a version is `export`, `model delete` and `model load`. A backup that finds the missing blobs in its predecessor is complete, so there the manual was wrong.

**Not chosen.** A backup could store such a version without its duals. It would then succeed with less than the manual promises, and `--keep-last` would prune complete ones for it.

**Tests.** `test_refused_rollback_of_a_protected_model_names_its_source`, `test_failed_backup_names_the_version_that_has_lost_its_duals`, `test_backup_of_lost_rows_is_refused`.
