# An import of thousands of files with one name never committed

**Found by** an independent model tester of clients, at aba9e37. No release had the bug.

**Symptom.** An import of 9,600 files named `part-0`, in Hive directories, exited with 4 on a healthy cluster: "the import's
lease expired 3 times".

**Cause.** The search for a file's names before a rotation compared it with every path of the same base name. It ran on the
client's event loop, which therefore did not renew the lease.

**Fix.** `RotationIndex` includes the directories in its keys. The steps that compare files with each other run in a thread,
so that no number of related names can stop the renewals. The numbering of identical files and the list of kept partitions
in a repair were quadratic too, and are now linear.

**Tests.** `tests/client/datasets/test_many_files.py`.

**Cost.** Up to three switches to a thread for each pass of the planning, and an index entry for each directory of a path.
