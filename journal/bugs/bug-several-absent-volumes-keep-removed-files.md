# Open: removed files keep their partitions after several volumes were absent

**Found by** an independent model tester of imports. It is a regression of [the fix for hidden disks](bug-hidden-source-disk-discards-loss-evidence.md).

**Symptom.** Two workers are absent during one import, or a file system that 10 or more workers share is unmounted. The disks return intact.
Files that are removed or overwritten before the next import keep their partitions permanently, so jobs use both old and corrected rows.
Each import reports the kept partitions, with the command that deletes them.

**Cause.** A file that no worker lists is marked as lost if a volume other than its own is missing, and only a listing of the file clears the mark.
An origin names at most 9 workers, so the shared file system of a tenth counts as another volume.

**Attempt.** None was implemented. Clearing the mark needs a record of the volumes that caused it, and treating equal mount points as one volume
would delete files that moved to another worker's own disk. Both delete more, whereas this bug loses no rows. Undoing the fix would restore a loss.

**Workaround.** Import once after the disks return, before changing their files, or run the printed command.

**Test.** `test_window_slides_after_two_workers_return_intact` is expected to fail. The shared file system has no test of its own.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
