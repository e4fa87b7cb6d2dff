# A copy counted as a replica although its sync or verification had failed

**Found by** a review of [the check of the newest packs](bug-unsynced-copy-counts-as-a-replica.md).

**Symptom.** A drain's target started with an interrupted copy, and its `fdatasync` failed. `under_replicated_blobs` became 0. After the
drained server was erased and the unsynced file was removed, as by a power loss, the dataset was unreadable. That was shown on real processes.
A torn copy counted too if a read error prevented its verification or hid its header. That was shown only in a test, since on real
processes the scrub found the copy first.

**Cause.** A start only logged a failed sync, and treated a read error as a successful verification. A later scan verified nothing.

**Fix.** A copy that cannot be verified stays outside the index until a read succeeds. The intact blobs of an unsynced pack serve reads and
repairs, but count for neither a scan nor a commit. The server writes them to a new pack, because no later sync repairs a failed one.

**Test.** `test_drain_counts_no_copy_that_a_start_could_not_check` and the three tests after it in `tests/storage/test_unsynced_packs.py`.

**Cost.** After a failed sync, up to 32 packs are rewritten. The blobs in those of a read-only disk are under-replicated until another server has them.
A listing names an unsynced blob twice, but not for a leader of 0.2.0. No format changes.

A second start could [hide the failed sync](bug-restart-forgets-a-rejected-copy.md).
