# A delayed addition of a 0.2.0 client failed after the retry that it waited for

**Found by** an independent model tester of imports, who counted 15 refusals in 257 additions, and 6 in 319 at b5d6df8.

**Symptom.** The addition exited with 2, although both imports only added rows. No rows were lost.

**Cause.** Since f260952 the leader delays an old addition behind a new client's retry. If that retry superseded a partition, it counted as a deletion,
with which an old addition conflicts, because it may have skipped the deleted partition's file.

**Fix.** An import without `--replace` sets `AddPartitions.keeps_all_rows`, and is no deletion: the rows of a skipped file are in the longer partition.
An old addition of a superseded version is still refused after a concurrent change, since it would count twice. So is any after a concurrent `--replace`.

**Rejected.** Removing the delay would let old clients starve an import again.

**Tests.** `test_delayed_addition_succeeds_after_a_retry_that_supersedes_a_log`, in which a barrier forces the order that the delay gives, and
`test_delayed_addition_of_an_old_client_does_not_add_a_superseded_version`.

**Cost.** One field of a request, which a 0.2.0 leader ignores. An old client's concurrent import of a version that was never stored is accepted, and counts twice as it
does when it runs alone.
