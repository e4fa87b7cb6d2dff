# An import omits a log that is rotated after its directory is read

**Found by** an independent model tester of imports, as a lead.

**Symptom.** `web` was renamed to `web.1`, and a new `web` was created, between an import's walk and its read of that name. The import exited with 0
without the rows of `web.1`, although they were in the directory all the time. The next import added them.

**Cause.** Only a worker's listing with a removal is repeated.

**Open.** 50c8680 repeated every listing until it covered a snapshot of its directories. That [lost rows permanently and failed valid imports](bug-move-during-a-repeated-listing.md),
which is worse than an omission until the next import, so it was undone.

**Tests.** `test_new_file_that_is_moved_during_the_first_walk_is_listed` and `test_local_import_has_a_log_that_is_rotated_after_its_listing` are expected to fail.

**Closed** by [repeated walks](../repeated-walks.md).
