# Replacing and deleting rows

## Replacement

`--replace` was an addition followed by a deletion of the partitions that the client had seen. Two replacements could each
delete the other's files. One request now names the partitions to keep; the leader refuses it if one has gone, and the client
imports that file again.

A partition records the workers that had its file. If none of them answered, a replacement keeps it and says so. Refusing was the
alternative, but it stops every later retrain until the worker returns. A file on more than 8 workers is taken to be on a shared
file system. A worker that answers with a new, empty disk cannot be told from one whose files were rotated.

## Deleted rows on workers

A notification from the leader misses absent workers. A list of live segments from the leader's last scan can predate an import, and
would then evict new rows. The servers already delete a segment exactly when nothing references it, with stamps that protect imports,
so a worker asks them every 10 s which of its segments exist. It skips the check while all replicas of a segment could be absent.

Pack files kept removed bytes until half of a pack was dead, and did not record a block's segment. The cache is now one file per block,
named after its segment. With 1M rows on 2 workers, 23 MiB per worker stayed while a version was retained, and were gone within 10 s of
`model delete`; on a worker that was down, within 13 s of its restart.

Releasing the rows did not lower a worker's RSS, because nodes make glibc keep freed pages. With `malloc_trim` it falls from 517 to 357 MiB,
against 319 MiB at the start.
