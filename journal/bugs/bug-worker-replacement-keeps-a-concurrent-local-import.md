# A replacement on workers kept the partition of a concurrent local import

**Found by** an independent model tester of imports. f43e12c passes.

**Symptom.** A local import committed during an `--on-workers --replace`. It reported the old window, but its partition stayed. Neither order gives that.
Two concurrent replacements on workers, of different directories, left both.

**Cause.** The replacement kept every partition that was added after its listing, because that listing cannot show whether its file is in the window.

**Failed attempt.** af857cb deleted those that a client had read, which [lost acknowledged rows](bug-worker-replacement-deletes-a-concurrent-import.md).

**Fix.** The replacement starts again, with a new listing, so it needs the same proof as one that began after the other import. It does not for a file
that a worker has read under one of its relative paths, which is in the window unless a name below that path is hidden.

**Open.** After three repetitions it keeps and reports such partitions, as before. Without a limit, frequent imports would starve it.
`test_replacement_on_workers_ends_if_a_local_import_follows_each_listing` is expected to fail.

**Tests.** `test_replacement_on_workers_deletes_a_concurrent_local_import`, `test_concurrent_replacements_of_different_directories_leave_one`
and `test_repeated_replacement_keeps_a_concurrent_import_whose_disk_is_lost`.

**Cost.** Each repetition hashes all files and parses the new ones again.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
