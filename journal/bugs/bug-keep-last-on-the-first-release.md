# `--keep-last` deleted the newest partitions of a dataset of 3a6c01a

**Found by** reading the changelog of f43e12c, which told users to check the order first.

**Symptom.** Of `hour=0` to `hour=11`, imported in one command by 3a6c01a, `--keep-last 3` kept `hour=7` to `hour=9`.

**Cause.** That release sorted one import's files alphabetically.

**Fix.** The records do not say where an import ended: `hour=23` before `hour=3` is also the right order of two imports.
So the client sorts each alphabetically ascending run of old partitions naturally. If that changes the selection, it
refuses the command, and names the partition and `--partition`. Otherwise the command works as before.

**Test.** `test_keep_last_never_deletes_the_newest_file_of_an_import_of_the_first_release`.

**Rejected.** Sorting the stored partitions once, which would put separately imported files in the wrong order.

**Cost.** Such a dataset needs `--partition` until its ambiguous partitions are gone.
