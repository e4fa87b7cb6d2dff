# An early relay of a commit's copies failed imports

**Found by** an independent model tester of rounds. It came with b87ecd6; no release had it.

**Symptom.** Two imports exited with 4: one of 27 MB while a server with a link of 3.9 MB/s was drained (6 of 6, against 1 of 10 before),
and one of 200 tiny files with two cut links (4 of 4).

**Cause.** The relay took bandwidth from a direct copy that was progressing. And every batch of 16 blobs waited 1 s for the direct copy again.

**Fix.** The commit was undone, because the leader cannot observe a direct copy's progress. [The delay](bug-cut-links-stop-commit-copies.md) that it shortened is open again.

**Test.** `test_relay_waits_only_once_for_a_direct_copy`. The slow link has no test. After the undoing, its import took 13.5 to 14.7 s
of the 15 s timeout, and still exceeded that in about 3 of 9 runs on a loaded machine.
