# An open import stopped garbage collection

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** While an unrelated import was open, disk use grew with every round.

**Cause.** The import's lease kept the one horizon at its stamp, below that of every later blob.

**Fix.** The horizon passes open imports. The root lists their stamps as `leased_stamps`, which servers exempt from
deletion. A server of 0.2.0 receives the lowest of them as its horizon.

**Test.** `test_open_import_protects_only_its_own_blobs`, which includes a change of leader.

**Failed at first.** A higher stamp is no longer always safer. Repair gave a batch its highest stamp, so copies of an
import's blobs expired (`test_copies_of_staged_blobs_keep_the_stamp_of_their_import`). The commit stamped blobs again
with the import's stamp, which has no effect on a higher one
(`test_commit_protects_blobs_that_an_abandoned_import_has_stamped`).

**Cost.** New fields in the root and in `DeleteBlobs`. If a later import writes the same blobs and they become garbage
while the first is still open, the first writes its files again.
