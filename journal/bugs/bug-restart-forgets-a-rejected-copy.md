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

**Open.** A disk that fails the sync and also creates no file cannot record that. If it recovers, and the server restarts without a reboot before its next write,
the copy counts. `test_second_start_does_not_hide_a_failed_sync_of_a_disk_that_creates_no_file` is expected to fail. Evicting the cached pages before the
verification might cover it, but was not tried, since no device with failing write-backs was available for a test.
