# Some damage to a worker's files passed for their owner's changes

**Found by** the author of the [rule for replacements](bug-replacement-deletes-lost-files.md).

**Symptom.** `import --on-workers --replace` deleted stored rows in the cases below.

**Cause.** The marker proves only that a file left an intact volume. The import ignored other evidence, or had not stored it.

| The file was | Its partition is now kept |
|---|---|
| Cut to some of its rows | While a file on any worker has only its first rows, which a [comparison with the stored rows](bug-unrecognized-copies-count-twice.md) shows |
| Moved to another disk, and lost there before an import listed it | If its inode vanished between the same two imports as any volume. The dataset records each volume's inodes and the size of its marker. A worker that left with imported files counts too |
| Omitted by a restore that left a newer file | If a restored file precedes it in its numbered series and in age |
| Lost in a restore that brought back no listed file | If a file returned whose rows had expired on that worker. The dataset records the last 1,024 of those above about 1 KiB |

[Later fixes](bug-truncation-after-rotation.md) made these rules [more exact](bug-removals-resemble-restores.md).

**What no import can detect.** In these cases the fault and an ordinary change make the same system calls, and a replacement must delete
after the ordinary one.

| Fault | Ordinary change |
|---|---|
| A restore omits the first files of a series, or older files without one. It brings back only files with new times that no import has seen | A window is emptied and written again |
| A file is truncated, and then gains other rows | Its owner corrects its end |
| A file is moved to a disk that then reverts to a snapshot from after the last import, or to a worker that leaves without an imported file | The file expires, or is moved to an archive |

**Rejected.** Keeping every removed file while any worker has a new disk stops all windows after one disk's loss. Taking lower numbers
for a restore stops a window of hours of the day at each midnight.

**Tests.** `tests/client/test_unlisted_losses.py`, the truncations of `test_stored_copies.py`, and seeded models in
`test_random_replacements.py` and `test_restored_files.py`. The first two tests of `test_known_limits.py` are expected to fail.

**Cost.** A disk's loss also keeps the files that expired elsewhere since the previous import. Partitions are kept too if an owner cuts off
a file's last rows, or moves a window back to expired files. Each listing inspects each mount point twice, and a dataset's record grows
by up to 13 kB, and about 50 bytes per worker.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
