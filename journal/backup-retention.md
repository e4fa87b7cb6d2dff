# What a pruning may delete

0.4.0 deleted whatever it did not see referenced, ordered simultaneous backups by a random suffix, and judged a file by its size. Model testers lost backups in each way.
[The manual](../docs/backup.md#pruning) has the rules, and [online-backup.md](online-backup.md) the argument for pruning without a lock, which still holds.

## One cutoff

A pruning reads the last N intact backups by name. The oldest one's id is the cutoff, and only files with a lower id in their names can be deleted. With fewer than N, nothing is.

A short listing can only lower the cutoff. A backup that it hides above the cutoff keeps its own files. It took its other files from the last complete backup, which is retained or hidden too,
so those stay as well. One case remains: a hidden backup that overlapped with a retained one may share a file with only a deleted one. Every listing of the pruning must hide it, but show a later one or the newest.

| Option | Verdict |
|---|---|
| Require the newest id in each listing, and nothing else | Covers empty listings, but not a missing page or marker. Kept as a second check, for running backups |
| Delete only the files of the manifests that this pruning deletes | Rejected on paper: an interruption would leave files forever, unless deleted manifests left tombstones |
| Delete incomplete backups below the newest, as before | Rejected: such a backup may complete at that moment, or its marker may be unlisted. A killed backup's files now stay for up to N runs |
| Ignore a corrupt manifest among the retained ones | Rejected: a wrong reply looks the same. It retains the files with ids up to its own, for up to N runs |

## Histories

A copy of a cluster and a cluster whose directories were put back look alike: the same cluster id, another store id, and a lower sequence number.
So both are accepted, a pruning counts and deletes only the newest backup's history, and `restore` does not choose between histories.

| Option | Verdict |
|---|---|
| Refuse another store id | Built first. It stopped scheduled backups after documented procedures, and a copy that wrote first locked the original out |
| Restore the newest backup by default | Silently takes a test system's state |
| Restore the highest sequence number by default | Silently takes the abandoned state after a rollback, and a busy copy overtakes the original |
| Compare paths or addresses | Rejected on paper: a copy in another container has the same ones |
| Keep the backups of 0.4.0, and those of a restored predecessor | Rejected on paper: after every upgrade or restore, no pruning would erase their rows, and `restore` would need an id |
| Keep them for 14 days, in prunings only | Chosen later. By then a running original has made a backup, which separates the histories |

A pruning takes its history from the newest backup, since `--prune-only` has no cluster. If another history completes a backup between a command's backup and its pruning, N applies to that one.

## Order

The manifest has the root's sequence number. After writing it, a backup lists the manifests and reads those that it had not seen before its snapshot. If their ids contradict their
sequence numbers, it starts again. Of two backups, the second to write sees the first. So ids remain the order, and a corrupt manifest still has a position.

| Option | Verdict |
|---|---|
| Sort by sequence number | Wrong after a restore of directories, or into a new cluster: the current state has a lower one. Refusing those would stop the nightly backup |
| Sort by `created_at` | Depends on the leaders' clocks |
| Reserve the id before the snapshot | Not enough: the earlier id can still take the later snapshot |

Two overlapping backups of 0.4.0 with equal numbers keep the order of their suffixes, since they have no sequence numbers. The next backup supersedes both.

## Verification

A backup reads every file that it reuses. An object's checksum or storage class would be cheaper, but pyarrow's listings give neither, and a directory has neither.
Rewriting a bad file in place would also repair earlier backups, but an upload can leave a truncated object, and a read error does not prove that the file is bad.

A pruning reads the retained backups' files, except those that all deleted backups have: if such a file is bad, none of those can be restored either. In a nightly run these are the
files of the last N backups' increments, so each new file is read back before anything older is deleted.

Whole commands, old and new alternately, on 3 cores at a load average of 40 on 32. One local disk, with the location evicted from the page cache. Each run adds 0.14 GB.

| Command | Bytes in the backup | 0.4.0 | Now |
|---|---|---|---|
| First backup, one run | 0.98 GB | 1.71 s | 1.79 s |
| Incremental backup | 1.12, 1.26, 1.40 GB | 0.62, 0.56, 0.59 s | 1.24, 1.27, 1.46 s |
| `--prune-only --keep-last 1` | The same | 0.35, 0.32, 0.34 s | 0.49, 0.50, 0.48 s |

That is about 0.65 s per reused GB. The larger cost is traffic: each backup to an object store downloads all reused bytes, so 500 GB take 7 minutes at 10 Gbit/s by arithmetic, and may be billed.
No real object store was timed.
