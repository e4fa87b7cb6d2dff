# A slow import discarded its own listing of a disk

**Found by** an independent model tester of imports, as a gap in [an earlier fix](bug-slow-import-discards-loss-evidence.md).

**Symptom.** A slow `--on-workers` import was the dataset's first, or the first since a worker was added. Files moved to a disk that it had listed,
the disk was replaced, and another import committed first. The next `--replace` deleted the only copy of their rows and exited with 0.

**Cause.** The slow import kept the other import's volumes and discarded its own, which were the only record of the lost disk.

**Fix.** It commits its states that have no successor among those volumes as `unchecked_volumes`, and the next listing checks them against the disks.
It marks its new files if the other import omitted a worker that has files.

**Tests.** `tests/client/test_unchecked_volumes.py`.

**Failed attempt.** Retaining also the states whose loss the other import had recorded reported that loss twice, and three cases of the model test kept removed files.

**Cost.** One optional field in a record that no release has. If a worker is added or retired between two concurrent listings,
a new partition whose file is removed before the next import stays until the operator deletes it.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
