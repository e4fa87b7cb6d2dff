# Deletions on a nearly full server used up its reserve for good

**Found by** a model tester of resource limits, at 8ed01b67.

**Symptom.** With a root of 1 MB and full disks, 100 to 200 calls of `model delete` left no space for another root. No change could be committed and no leader elected, also after a restart.

**Cause.** Superseded roots were deleted only after the commit of a GC watermark, which needs a root itself.

**Fix.** A server with less than its reserve deletes superseded roots without a leader, and a scan continues with the committed watermark. A server also allocates 16 MiB against other programs.
[The design](../collection-at-the-limits.md) has the safety argument and the rejected options.

**Test.** `test_deletion_is_committed_after_roots_have_filled_the_servers`, `test_full_server_keeps_the_last_two_roots_and_all_staged_blobs`, `test_deleted_rows_are_collected_if_the_gc_watermark_does_not_fit`,
`test_writes_succeed_at_zero_free_bytes_and_the_space_is_allocated_again`, and the simulator's `full_disks`.

**Cost.** 16 MiB of each server's disk. A server that becomes full reads the first bytes of each blob once. A burst of commits on full servers can be refused for up to 2 s.
