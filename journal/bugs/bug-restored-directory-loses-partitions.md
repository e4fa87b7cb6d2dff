# A replacement on workers deleted the files that a restored backup lacked

**Found by** an independent model tester of the dataset fixes. The [marker](bug-replacement-deletes-lost-files.md) introduced it.

**Symptom.** A directory was restored from an older backup, and one new file arrived. `import --on-workers --replace` then deleted the
partitions of the lost files if it named `.`, if the directory was nested, or if the backup consisted of hard links.

**Cause.** Only the first directory of a path was identified, and only if the import named it. A hard link keeps the marker's inode. The
rule for a restore without the marker required that no newer file exists.

**Fix.** An origin identifies each directory from the mount point down. If one was replaced, there is no proof. A missing one gives none
if the import names it or a path below it. An origin also identifies its file's inode: if the newest remaining file of a directory has
a new inode and its old modification time or rows, it was restored, and the newer missing files count as lost.

**Limits.** See [bug-damage-resembles-a-removal.md](bug-damage-resembles-a-removal.md).

**Tests.** `test_new_file_in_a_restored_directory_deletes_nothing` and `test_new_file_among_restored_files_deletes_nothing` in
`tests/client/test_worker_volumes.py`, and `restore_directory` in `tests/client/test_random_replacements.py`.

**Cost.** A directory that is removed and written again keeps its old partitions at any depth. An origin has 13 bytes per directory, and
a listing makes two more system calls per file.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
