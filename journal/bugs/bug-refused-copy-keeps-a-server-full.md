# One refused copy raised a server's reserve until its restart

**Found by** a review of the storage fixes. No release has it.

**Symptom.** A server that had once refused a large copy counted as full whenever it lacked space for that copy.

**Cause.** The size of the refused copy, which makes repair select another server, was never reset.

**Fix.** It expires after 60 s. Repair may then cost one more refused copy.

**Test.** `test_server_that_refused_a_copy_becomes_writable_again`.
