# Replacing and deleting rows

## Replacement

`--replace` was an addition followed by a deletion of the partitions that the client had seen. Two replacements could each
delete the other's files. One request now names the partitions to keep; the leader refuses it if one has gone, and the client
imports that file again.

A partition records the workers that had its file. If none of them answered, a replacement keeps it and says so. Refusing was the
alternative, but it stops every later retrain until the worker returns. A file on more than 8 workers is taken to be on a shared
file system.

### A lost disk or a moved window

This section has the rules up to release 0.2.0. A marker on each file system has superseded them
([bug-replacement-deletes-lost-files.md](bugs/bug-replacement-deletes-lost-files.md)).

Both look like missing files. The first rule kept the partitions of a worker that listed no file, so the first new file on a
replaced disk deleted them all. Options, by reasoning and not by measurement:

| Evidence that a file was removed on purpose | Why not |
|---|---|
| A marker file in the import directory | Workers only read there, and it may be a bucket. It misses a mount below the directory, and an emptied one |
| The directory's inode and file system id | Cloned images and reformatted disks can repeat them |
| One deletion per new file, oldest first | Loses rows of a growing dataset, and cannot shrink a window |
| The worker still has any stored file | The new disk's first file is such a file at the next replacement |
| The worker still has a stored file with equal content | A replicated file that is copied to the new disk passes |
| **An unmodified file remains that shared the disk with it** | Chosen |

Each partition stores its file's fingerprint (inode, size, modification time, both ends) and a volume id. A new partition inherits
the id from a stored file that remains on the same device of that worker, and otherwise starts a new volume. A replacement deletes a
partition if its worker still has that volume, or a file of that name (which can be imported again, or is its successor). Absent,
empty, remounted and replaced disks are then one case. Partitions of release 0.1.0 have no fingerprint and no worker, so names stand in
for fingerprints, and every worker must pass.

The independent check found that the name alone was too weak. After a lost disk, an interrupted restore left zero-byte files, or a log
writer started again at its first name, and those partitions were deleted. A volume without an unmodified file now counts as
overwritten only if every one of its files has a successor with rows. A partial restore with `cp -p` passed for the old disk when ext4 reused
an inode, so the fingerprint includes the change time. Two cases cannot be told from a user's intent: a new disk on which
all names have been reused, and a disk that reverts to a snapshot. Keeping files that are newer than every remaining one would cover
the second, but then `--replace` could not drop a bad newest file.

The cost: a worker whose files are all removed between two imports is treated as a lost disk, and its partitions stay until
`dataset delete`. That includes a worker with one file, if the file is removed before the import instead of after it.

## Deleted rows on workers

A notification from the leader misses absent workers. A list of live segments from the leader's last scan can predate an import, and
would then evict new rows. The servers already delete a segment exactly when nothing references it, with stamps that protect imports,
so a worker asks them every 10 s which of its segments exist. It skips the check while all replicas of a segment could be absent.

Pack files kept removed bytes until half of a pack was dead, and did not record a block's segment. The cache is now one file per block,
named after its segment. With 1M rows on 2 workers, 23 MiB per worker stayed while a version was retained, and were gone within 10 s of
`model delete`; on a worker that was down, within 13 s of its restart.

Releasing the rows did not lower a worker's RSS, because nodes make glibc keep freed pages. With `malloc_trim` it falls from 517 to 357 MiB,
against 319 MiB at the start.
