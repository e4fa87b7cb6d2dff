# A new leader required the erased disk of a drained server

**Found by** an independent model tester of clusters, on real processes.

**Symptom.** With SQLite, while all servers were drained, a stopped and erased one was refused with its new disk, and a restart waited for it.

**Cause.** Since 789fe40 a commit revoked the releases of all live servers, and a new leader at first assumes that each is live.

**Fix.** A commit revokes only the releases of the servers that have stored its mark, before it is acknowledged.

**Test.** `test_new_leader_keeps_the_release_of_a_stopped_server_beside_a_drained_survivor`.

**Cost.** If the leader fails directly after the swap, or a server misses the mark, the release lasts until that server's next mark,
unless it [stores one of the commit's blobs](bug-survivor-without-a-mark-stays-released.md).
