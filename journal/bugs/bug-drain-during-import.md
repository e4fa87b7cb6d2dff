# A drain during an import lost rows

**Found by** independent model testers of storage and of operations, at f43e12c.

**Symptom.** Drained servers were stopped at 0 `under_replicated_blobs`. The import exited with 0, and some of its
blocks were missing. The status also showed 0 for about 1 s while drained servers were still witnesses.

**Cause.** A client learned of the drain up to 2 s late, and draining servers accepted its writes. Uncommitted blobs
were moved only until the first clean scan.

**Fix.** A draining server refuses writes, and checks again before it acknowledges one. It answers the scan only once it
refuses, so the listing has every blob that it will ever acknowledge. The count is `null` if a live server gave no
listing, or a drained server is a witness. Writers no longer fall back to draining servers. The [check at the
commit](bug-commit-references-lost-blobs.md) covers servers of 0.2.0, which do not refuse. None of this applies if fewer
servers than replicas would remain: the count cannot reach 0 then, and the cluster must keep committing.

**Test.** `test_drained_servers_can_be_erased_as_soon_as_the_count_is_zero`,
`test_count_is_not_zero_while_a_drained_server_is_a_witness`, `test_commit_copies_new_blobs_from_draining_servers`, and
on real processes `test_open_import_survives_the_removal_of_drained_servers`.

**Cost.** A drained server does not substitute for a remaining one that is down or full. An import that ends while most
replicas of its blobs are on draining servers waits for the copies, and exits with 4 if they outlast `--retry-timeout`.
