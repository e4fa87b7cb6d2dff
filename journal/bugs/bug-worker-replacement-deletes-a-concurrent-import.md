# A replacement on workers deleted a concurrent import of a file in its directory

**Found by** an independent model tester of imports. A regression of af857cb. f43e12c has it too.

**Symptom.** A file was written and imported locally after `--on-workers --replace` had listed its directory. Both exited with 0, and its partition was deleted.

**Cause.** The replacement deleted every partition that a client had read, even one newer than the listing.

**Fix.** That part of af857cb is undone.

**Test.** `test_replacement_on_workers_keeps_a_local_import_of_a_file_newer_than_its_listing`.

**Cost.** [The bug that it had fixed](bug-worker-replacement-keeps-a-concurrent-local-import.md), which loses nothing, is open again.
