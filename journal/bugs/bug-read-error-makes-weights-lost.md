# Intact weights were reported as lost after a read error

**Found by** an independent model tester of recorded histories. No release has it.

**Symptom.** After a period of `EIO` had ended, `promote` exited with status 2 and advised to train again. A later `export` succeeded.
[Downloads](bug-lost-weights-look-like-an-outage.md) made the same claim if the errors lasted over 120 s, or hid a pack's header at a start.

**Cause.** The promotion's query counted only indexed copies, and that of downloads also those with an error in the last 120 s.

**Fix.** Both call `has_lost_blob` before they report a loss. Each server then repeats its failed reads, and counts a blob that a read error of
any age may hide. Such weights are unavailable (status 4), and the client's retry succeeds once they are readable.

**Test.** `test_weights_with_read_errors_are_not_lost`.

**Cost.** An optional field of `FindBlobs`, sent only after a failure. While a server has a pack with an unreadable header, no weights
are reported as lost. Nor are those with a permanent read error.
