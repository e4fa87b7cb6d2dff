# A rollback, a competing root and a lost disk lost a commit

**Found by** the review in `safety-review.md`, with the storage tests' fakes. It had become an assumption in the manual.

**Symptom.** Witnesses A and B acknowledge R. etcd rolls back, a late swap stores F in the same revision, and C stores F.
A restarts empty, reads both, follows etcd, and F replaces R.

**Cause.** Nothing ordered two records of one revision.

**Fix.** Each revision is an instance of Paxos. A register first has a majority of witnesses promise a new ballot, and adopts
any newer mark among them. It keeps the ballot while each base is its own last proposal, so no ballot has two records of one
revision. A catch-up takes the highest record and the highest promise. A copied record below that promise is no vote: it could
otherwise complete a majority behind the new leader's back. A record that cannot be marked is proposed again with a higher
ballot, which replaces its repetition in the next revision. etcd still breaks ties between records without a ballot: a
cluster's first, and those of earlier releases.

**Tests.** `test_commit_survives_a_rollback_a_competing_record_and_a_lost_disk`, `test_restarted_witness_keeps_its_promise`
and `test_idle_leader_supersedes_the_ballot_of_a_failed_candidate`.

**Rejected.** An empty commit at the start of each term, without promises: it ties with the previous leader's last proposal,
and either may have been acknowledged.

**Cost.** One round trip and `fdatasync` per term, and about 25 bytes per record. Mark files have version 2; version 1 is read.
A new coordinator cannot lead until a majority of witnesses is upgraded, and says so.
