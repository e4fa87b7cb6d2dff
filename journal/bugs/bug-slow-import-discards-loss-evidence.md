# A slow import discarded the loss that a concurrent import had recorded

**Found by** an independent model tester of imports. ad4e4e2 has it too. A review added the files that only the slow import had read.

**Symptom.** An `--on-workers` import was slow after its listing. Files moved to a disk that was then lost, and another import kept their
partitions. The first then committed, and the next `--replace` deleted the only copy of their rows and exited with 0.

**Cause.** The slow import replaced the origins, with their `is_lost` marks, by those of its older listing. It kept the other import's volumes,
so no evidence remained. Its new partitions, including those of grown files, never had a mark.

**Fix.** If a concurrent import has marked a file or recorded the loss of a volume, a commit keeps the stored marks and marks its new partitions' files.
The next listing of a file clears its mark.

**Limit.** A new partition is not marked if the concurrent import saw only a reverted disk, marked no file, and extended that disk's marker to its former size
([open](bug-slow-import-misses-reverted-disk.md)).

**Tests.** `tests/client/test_loss_during_import.py`. Six cases fail without the fix; the other six check that the window slides without a loss.

**Cost.** After such a loss, a new partition whose file is removed before the next import stays until the operator deletes it.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
