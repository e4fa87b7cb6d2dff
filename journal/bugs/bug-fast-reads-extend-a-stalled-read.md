# Other threads' reads extended a stalled read to 60 times its timeout

**Found by** an independent model tester of the fix for [slow links](bug-audit-fails-on-a-slow-link.md), as a lead. No release had it.
It was reproduced in virtual time only.

**Symptom.** In a shared `Client`, a read that no server answered did not time out while other reads succeeded.

**Cause.** Every reply to any read counted as progress.

**Fix.** Only the replies to reads that have run for 1 s count, and the bytes of a reply that has been arriving that long. A read cannot be queued behind faster ones.

**Test.** `test_fast_reads_do_not_extend_a_stalled_read`.

**Cost.** Another thread's long transfers still extend a stalled read, because they may be what delays it.
