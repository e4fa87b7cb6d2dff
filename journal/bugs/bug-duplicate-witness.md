# A duplicate witness and a rollback lost a commit

**Found by** the review in `cluster-identity.md`; an independent model tester of storage showed it on real processes at f43e12c.

**Symptom.** A second process took over the id of a witness that was cut off, voted for a promotion, and stopped. After a
rollback of etcd, the original and a lagging witness confirmed the version before the promotion.

**Cause.** A witness read its peers only after a start, so the original never learned of the votes in its name.

**Fix.** Each catch-up stores a higher generation of the witness on the peers that it reads. Every majority includes one of
them. Replies carry the generations, a caller discards the vote of a superseded one, and its next request makes that process
catch up again. A server that replaces a witness at its address gets a generation under that witness's id too.

**Test.** `test_witness_catches_up_after_a_duplicate_has_voted`, with three and five witnesses.

**Rejected.** Counting votes only from the recorded address: a cluster whose servers all move could not vote. Refusing every
takeover from a silent server: a dead machine is silent too.

**Cost.** One `fdatasync` on each peer per catch-up. Votes and their requests grow by about 30 bytes for each node id that has
been a witness.
