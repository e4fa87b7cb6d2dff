# A replacement on workers deleted the only copy of lost files

**Found by** independent model testers of imports and of operations. Four triggers were already recorded as limits.

**Symptom.** After a worker's disk was lost, `import --on-workers --replace` exited with 0 and deleted its partitions. Any of these
sufficed: a `latest` link, rotation by renaming, a file that had moved between workers, reused names, a revert to a snapshot, a truncated
file, a file on nine workers, or a dataset of release 0.1.0.

**Cause.** The client inferred an intact disk from names and fingerprints, which only a partition's first import recorded
([stored-rows.md](../stored-rows.md)).

**Fix.** A partition is deleted only with proof. Otherwise it is kept, and the command that deletes it is printed.

- A worker appends the fingerprint of each file that it lists to `.dualgap-imported`, at the top of that file system within its import
  directory. It syncs the file first. A file that is recorded and absent was removed by its owner.
- An entry is bound to the marker's inode and creation time, so a restored or copied marker proves nothing. `chmod` changes neither.
- Every import stores the origins of the partitions that it sees, skipped ones included, in the dataset. Each origin needs its own proof.
- There is no proof if the file has another mount point, if it is still there without rows, or if the first directory of its path was
  removed and the import still names that directory.
- A repair, or a restore that omits hidden files, keeps the marker. So a missing file counts as lost if only older files remain, and
  they were rewritten or their worker has restarted.
- Workers do not write to an object store. There, the proof is a stored object that is unmodified under the same URI.

**Rejected.** A marker with a counter: after a revert, later imports raise the counter past the recorded values. A newer unmodified file
as proof on a read-only disk: renaming a directory does not alter its files' change times, so it is one more inference.

**Limits.** See [bug-damage-resembles-a-removal.md](bug-damage-resembles-a-removal.md).

**Tests.** `tests/client/test_worker_volumes.py` has the triggers. `tests/client/test_random_replacements.py` runs seeded sequences of
writes, removals, moves, rotations, copies, truncations, disk losses, reverts and concurrent imports on three workers, against a model of
what the owner removed. Its first version demanded deletions that no import can prove: after a `chmod` of the newest remaining file, which
equals a restore in place, and of a file that was overwritten and then truncated. The model now allows those partitions to stay.

**Cost.** Workers need write access to the marker, which grows by 33 bytes per file. Without it, the partitions of removed files stay. So
do those of a directory that is removed and written again, of a bucket whose objects all change at once, and of files that an earlier
release imported and no listing has seen since. A listing syncs each new file. Datasets and `AddPartitions` have a new field.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
