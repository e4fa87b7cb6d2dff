# A worker with an ephemeral import directory stopped all sliding windows

**Found by** an independent model tester of imports.

**Symptom.** If a worker without files got a new import directory between imports, the expired files of other workers stayed for ever.

**Cause.** The [rule for moved files](bug-damage-resembles-a-removal.md) took each new directory for a lost disk. It also kept files that
an earlier import had seen removed, and files with an existing copy. The seeded model allowed both.

**Fix.** A directory that was replaced before it had a file is ignored until it has one. The dataset records which files were already
removed at the last listing, and a file with a listed copy is not lost. The model allows only contents that vanished together with a fault.

**Limit.** A file that is moved to an ephemeral directory and lost there before any import leaves the same disks as one that expired, and is
deleted. The first replacement of such a directory still keeps the files that expired since the previous import.

**Rejected.** Ignoring every disk without files would lose a file that was moved to a new disk which then failed.

**Tests.** `test_random_replacements.py`, and in `tests/client/test_changed_logs.py` the two with an ephemeral directory, of which one is
expected to fail.

**Cost.** A dataset's record has one more fingerprint for each partition whose file was removed.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
