# A version with lost weights replaced a served one

**Found by** an independent model tester of the storage fixes. f43e12c has it too.

**Symptom.** `promote` succeeded although a part of the weights was missing. The served model could then not be exported.

**Cause.** A commit confirmed only the blobs that the previous root did not reference.

**Fix.** It also requires a copy of the weights of every new version. Otherwise it is refused, or waits if a server is down.

**Test.** `test_version_with_lost_weights_is_not_promoted`.

**Cost.** One call to each server per promotion. A round lists the root's references once more. Corruption that no read or scrub
has found yet is not noticed.
