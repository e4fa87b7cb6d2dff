# A delayed addition of a 0.2.0 client fails after the retry that it waited for

**Found by** an independent model tester of imports, who counted 15 refusals in 257 additions, and 6 in 319 at b5d6df8.

**Cause.** Since f260952 the leader delays an old addition behind a new client's retry. If that retry deletes or supersedes a partition, the
addition conflicts with it, and exits with the documented status 2. No rows are lost.

**Open.** Removing the delay would let old clients starve an import again.

**Failed attempt.** 311d761 counted a supersession as no deletion, and refused only an old addition with the identity of a superseded partition.
An independent model tester of imports suspected that a compressed copy of that version would pass. A delayed request with that copy was accepted,
as was one with a version that had never been stored, which no identity reveals. Both store rows twice, which is worse than a refusal, so the change was undone.
`test_delayed_addition_of_an_old_client_does_not_add_a_superseded_version` has both cases; they were not shown on real processes.
An old addition that is first sent after the supersession has no conflict, and is accepted with or without that change. A job on that dataset is then refused.

**Test.** `test_delayed_addition_succeeds_after_a_retry_that_supersedes_a_log` is expected to fail. A barrier in the old client forces the order that the delay gives.

Closed by [protocol-version.md](../protocol-version.md): old programs are refused.
