# Files that moved to a lost disk were deleted if an import could not list their former disk

**Found by** an independent model tester of imports. It was the limit of [an earlier fix](bug-withheld-removal-discards-loss-evidence.md),
and release 0.2.0 has it too.

**Symptom.** Stored files moved to a second disk, which was then lost. During the next `--on-workers --replace` their first disk was unmounted,
or its drained worker was stopped. The import after its return deleted the partitions, with the only copy of their rows, and exited with 0.

**Cause.** The client marked only the files that a worker reported as missing, but committed the new volumes, which replace the evidence of the loss.

**Fix.** A worker names its lost mount points. The client also marks a file that no worker has listed, if a volume other than its own is lost.
The next listing of the file clears the mark. A disk that is the only one missing marks nothing, so its window slides when it returns.

**Tests.** `tests/client/test_hidden_source_disks.py`. Six of its cases fail without the fix; the other four check that the window still slides
and that a grown file counts once.

**Limit.** [Several absent volumes mark their files](bug-several-absent-volumes-keep-removed-files.md), even if all return intact.

**Cost.** `lost_mount_points` replaces `has_lost_volume` in a worker's reply; no release has either. If two volumes are missing at one import,
as those of an absent worker with files on two mounts are, files that are removed or overwritten on them before their next listing
keep their partitions until the operator deletes them.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
