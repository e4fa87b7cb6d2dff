# A deposed leader deleted former garbage that had become the only replica

**Found by** an independent model tester of storage, from the code. It was shown with in-memory servers, not with processes.

**Symptom.** Deleted content was stored again on another server, which was then drained. The scan counted the uncollected old copy as the
replica. Its server restarted, and a deposed leader's scan deleted it.

**Cause.** A restarted server has forgotten the highest scan id. Scans confirmed their term after the listings, but deleted unreferenced blobs
below the lowest protected stamp before that.

**Fix.** Every deletion follows the confirmation.

**Test.** `test_deposed_leader_deletes_no_former_garbage_from_a_restarted_server` in `tests/storage/test_maintenance.py`.

**Cost.** A scan that finds garbage reads the root pointer once more, and traverses the cached references twice. A silent server delays
its deletions by up to 3 s.
