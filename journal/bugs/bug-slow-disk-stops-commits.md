# A slow server disk stopped all commits with SQLite

**Found by** an independent model tester of storage, on real processes.

**Symptom.** If each `fdatasync` of the only server took 3.5 s, every commit and election failed. Nothing was lost.

**Cause.** Since e857a95 a server synced `marks/` and `blobs/` in sequence, and the leader retried a mark for only 5 s, although the root's
write may take 10 s.

**Fix.** The two writes are concurrent, and the leader retries a mark for 10 s.

**Test.** `test_unreplicated_commit_waits_for_a_slow_mark_write`.

**Cost.** With SQLite, a commit whose servers all stop during the swap fails after 10 s instead of 5 s.
