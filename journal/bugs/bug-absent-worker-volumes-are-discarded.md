# An import without a worker discarded the state of its disk

**Found by** an independent model tester of imports.

**Symptom.** A drained worker was stopped during one import. It returned, received stored files from another worker, and lost its disk.
The next `--on-workers --replace` deleted the only copy of their rows and exited with 0.

**Cause.** The commit recorded only the volumes of the listed workers, so the next listing had nothing to compare the new disk with.

**Fix.** The states of an absent worker's volumes with a marker move to `unchecked_volumes`, which the worker checks when it returns.
They are separate from `volumes`, so a retired worker counts as a loss in only one import, and the window still slides.

**Limit.** [Some volumes are still discarded](bug-loss-after-return-without-recorded-volume.md).

**Tests.** `tests/client/test_unchecked_volumes.py`.

**Cost.** Up to 1,024 states per dataset. If a retired worker's id returns with a new disk, that import keeps the partitions of the files that were removed since the previous one.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
