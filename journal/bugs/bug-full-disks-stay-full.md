# Full disks could not be freed

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** An oversized import left 0 bytes free, after which no leader started. A 20 s outage of one server left the
others full for good.

**Cause.** Queued writes all passed the check of the free space. The files of failed writes were deleted only on a
leader's request. Surplus replicas are deleted after a rewrite of the others, which full servers refused.

**Fix.** An admitted write reserves its space, and a failed one is removed at once. Servers delete torn packs every 30 s
without a leader, which frees a disk that 0.2.0 has filled. New blobs leave 64 MiB free, rewrites 16 MiB and records 8
MiB; a root may use the rest.

**Test.** `test_concurrent_writes_leave_the_reserve_free`, `test_server_deletes_torn_packs_without_a_leader`,
`test_surplus_replicas_are_deleted_from_full_servers`, `test_cluster_without_its_reserve_elects_a_leader_and_deletes`.

**Rejected.** Raising a stamp only in memory: a paused leader's deletion can arrive after the server's restart. A
ballast file: it would not help disks that are full already.

**Cost.** A write in progress counts twice for a moment, so a nearly full server refuses slightly earlier.
