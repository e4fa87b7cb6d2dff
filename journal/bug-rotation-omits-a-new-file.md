# An import omitted a log that was rotated after its directory was read

**Found by** an independent model tester of imports, as a lead.

**Symptom.** `web` was renamed to `web.1`, and a new `web` was created, between an import's walk and its read of that name. The import exited with 0
without the rows of `web.1`, although they were in the directory all the time. The next import added them.

**Cause.** Only a worker's listing with a removal was repeated.

**Fix.** Every listing of local directories is repeated until it covers a [snapshot](bug-move-during-a-repeated-listing.md): at most eight times
on a worker, and three times on a client. The last one is used in any case, so that a busy directory can still be imported.

**Tests.** `test_new_file_that_is_moved_during_the_first_walk_is_listed` and `test_local_import_has_a_log_that_is_rotated_after_its_listing`.

**Cost.** Two more `stat` calls per file. A client hashes all files again if one changes while it hashes them.
