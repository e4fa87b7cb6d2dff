# A restore lost partitions in subdirectories, and a refilled window did not slide

**Found by** an independent model tester of the dataset fixes. The [previous fix](bug-restored-directory-loses-partitions.md) was incomplete.

**Symptom.** After a restore into `logs/` and one new file, `import --on-workers --replace` deleted the files that the backup lacked if
each had its own subdirectory, or if the others returned under earlier rotation names or were then compressed. Conversely, a window
that was emptied and written again kept an expired file that had been written last.

**Cause.** A restored file was recognized only under its own name, and was evidence only for its own directory. Age was write order.

**Fix.** Files are matched by their rows, and the innermost directory with a remaining file decides. A missing file that is newer than all
remaining ones is deleted only if the newest of those has its inode, or was compressed next to one that has. If none remains, a new
file that is older than the whole last listing shows a restore. If all remaining files were rewritten under their names, a file whose
number precedes theirs has expired, provided that a new file continues the series.

**Rejected.** Accepting any intact file as proof loses rows when only some files of a directory are restored.

**Tests.** `tests/client/test_restored_files.py`, which includes a seeded model of four layouts.

**Cost.** A partition is also kept if its file is replaced by an older one, or if it was the newest and all others were compressed.
[Some damage](bug-damage-resembles-a-removal.md) still resembles a removal.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
