# I/O errors at a SQLite server's start hid its marks

**Found by** an independent model tester of storage, on real processes.

**Symptom.** After failed syncs during one start, every later start refused the server's own directory. With an old store, the same fault let the cluster serve that store.

**Cause.** A mark whose read or sync gave EIO counted as deleted. The next save restarted `write_count` at 1, so the other, older slot won the next load.

**Fix.** Without witnesses, a mark is no vote, so it counts even if its sync fails, and the slot with the highest revision wins. A server that has I/O errors and no readable mark
does not join, and repeats the load. Witnesses are unchanged.

**Tests.** `test_io_errors_at_a_start_do_not_hide_the_marks` and `test_mark_that_is_saved_after_a_failed_load_is_the_newest`.

**Cost.** If all four mark files are permanently unreadable, an operator must delete them.

**Open.** Four corrupt ones still count as deleted, so an old store is then accepted. A refusal was not tried: a torn first write of a new server
also leaves only corrupt marks. `test_corrupt_marks_do_not_accept_an_old_store` is expected to fail.

**Closed** by [one durability protocol](../one-durability-protocol.md).
