# Open: the loss of a disk is missed if the previous import could not list it

**Found by** the review of [the fix for absent workers](bug-absent-worker-volumes-are-discarded.md).

**Symptom.** A disk is unavailable during one import, returns, receives stored files and is lost before the next. `--on-workers --replace` deletes their partitions.
The test shows it for an absent worker that never had a file. By the code, it also applies to a file system that was unmounted under a running worker.

**Cause.** The history retains only the states with a marker, and only those of absent workers.

**Attempt.** That fix omits both on purpose, and neither extension was implemented. A directory without a marker may be ephemeral, and would be a loss at each return of its worker.
A listing does not distinguish an unmounted volume from a lost one, so its retained state would be a loss in every import and stop the window.

**Workaround.** Import once after a disk returns, before moving files to it.

**Test.** `test_file_that_moves_to_a_returned_worker_without_a_marker_is_kept` is expected to fail.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
