# Open: some damage to a worker's files cannot be told from their owner's changes

**Found by** the author of the [rule for replacements](bug-replacement-deletes-lost-files.md).

**Symptom.** `import --on-workers --replace` deletes stored rows whose file was cut to some of its rows, or was moved to another worker's
disk and lost there before an import had listed it. So it does after a restore that keeps the directories and the marker, if a newer file
exists and the restore kept the remaining files' inodes, or if it brought back no listed file and reset the modification times.
A file that an incomplete restore omits is also deleted if a newer one was restored or is intact.

**Cause.** The disks then hold what they hold after the owner has shortened, removed or overwritten the file, and a replacement must delete those rows.

**Rejected.** Keeping the partition of a file that shrank retains rows that an owner has erased on purpose. Keeping every removed file
while any worker has a new disk stops all windows after one disk's loss.

**Tests.** The first two of `tests/client/test_known_limits.py`, which are expected to fail.
