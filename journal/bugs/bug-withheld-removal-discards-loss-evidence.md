# An import that could not prove a removal discarded the evidence of a loss

**Found by** an independent model tester of imports, as a regression of [50c8680](bug-move-during-a-repeated-listing.md). A review of
the other ways to withhold a removal found the remaining cases, which ad4e4e2 has too.

**Symptom.** Files were lost by a restore, or by a move to a disk that was then lost. The first `--on-workers --replace` kept their partitions.
The second deleted them, with the only copy of their rows, and exited with 0.

**Cause.** The client marked only proven removals as lost, but always committed the new origins and volumes, which replace the evidence.
The first listing lacked the proof after a read error of the marker or the path, for a removed directory that the import named, for a removal
during the fifth walk, and if only one of two workers with a shared file system reported it.

**Fix.** A worker reports such files as `unproven_removals`. The client applies the evidence of a loss to them as to proven ones, and deletes none of them.

**Limit.** A file on a file system that is unmounted, or whose worker is absent, was not marked when another disk was lost at the same time.
[A later fix](bug-hidden-source-disk-discards-loss-evidence.md) marks it.

**Tests.** `tests/client/test_withheld_removals.py`.

**Cost.** One field of a reply, which a 0.2.0 client ignores. After evidence of a loss, such a partition stays until its file returns or the operator deletes it.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
