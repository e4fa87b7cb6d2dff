# An empty listing made a pruning delete retained backups

**Found by** a model tester, with a mock of S3.

**Symptom.** `--keep-last 7` with three backups left one or none, with exit status 0, if a few requests got an empty body or the status 404.

**Cause.** pyarrow reports such a prefix as absent, and the pruning deleted all that this listing did not reference.

**Fix.** Only files below a cutoff are deleted, which N backups that were read establish ([decision](../backup-retention.md)). A backup also requires its own manifest in the listing
that confirms its id, and no longer deletes its marker because a listing lacks it.

**Tests.** `test_short_listings_delete_no_retained_backup` and `test_backup_during_empty_listings_is_the_newest_or_fails`.

**Cost.** With fewer than N intact backups, incomplete ones stay too.
