# A copy that one start had rejected counted as a replica after the next

**Found by** an independent model tester of operations, on real processes. The failed sync was a limit of
[an earlier fix](bug-unchecked-copy-counts-as-a-replica.md).

**Symptom.** A power loss tore a drain's copy, which the target's start rejected. After 32 more packs and another restart,
`under_replicated_blobs` was 0, and erasing the drained server lost acknowledged rows. A second start also forgot a failed sync, which Linux
reports only once, and a corrupt blob that the scrub had found.

**Cause.** These results were kept only in memory. A start indexes the blobs of old packs by their headers.

**Fix.** An empty marker file beside the pack, `N.pack.unverified` or `N.pack.unsynced`, records the failure. Every start verifies a marked pack, and an
unsynced one counts for nothing until it is rewritten. No new pack is created while a marker is unsaved, so a torn pack stays among the
32 newest until then. A marker is deleted with its pack, or for a failed verification, by a start that finds the pack intact.

**Rejected.** Deleting the rejected copy: a read can fail only temporarily, and it may be the last one.

**Test.** `test_torn_copy_is_not_indexed_once_its_pack_is_old` and the two tests after it in `tests/storage/test_unsynced_packs.py`.

**Cost.** A start also reads the marked packs. There are two new kinds of file, which earlier releases ignore. A healthy disk has none.

## A disk that cannot store the marker

Such a disk left no trace of the failure, so the next start synced without an error, and verified the cached pages. The same held for a writer that was killed between
its failed sync and the undoing, for a write whose undoing failed, and for witness records.

**Fix.** A start evicts a recent or marked pack, or a record file, from the page cache between the sync and the verification. So it verifies what the device has.
A write that cannot be undone marks its pack. If the start's own sync fails, the pages stay, so that the blobs can still be rewritten.

**Evidence.** ext4 on a loop device whose backing tmpfs was full gave a real failed write-back. After space was freed, a new process with 0.4.0's `PackStore` called the blob durable,
and after a remount it was gone. With the eviction, the new process rejects it. No other file system was tried, and a device that loses acknowledged writes is still trusted.

**Tests.** `test_second_start_does_not_hide_a_failed_sync_of_a_disk_that_creates_no_file` and the two after it. Its earlier version, which was expected to fail, used a copy that had been
synced, and so demanded that a durable copy not count. It now uses one whose write-back has failed, and one whose write-back succeeded, and compares the verdict with that after a power loss.

**Cost.** A restart reads up to 32 packs from the device instead of the cache. For 32 packs of 16 MiB, loading the index took 0.49, 0.54 and 0.49 s instead of 0.18, 0.16 and 0.19 s.
