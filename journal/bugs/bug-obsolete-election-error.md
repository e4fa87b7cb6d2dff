# A coordinator reported the error of an election from before the last leader

**Found by** a review of the code, and reproduced by the test.

**Symptom.** During a failover, "the cluster has no leader" had the cause "too few servers", although all servers ran.

**Cause.** A coordinator cleared the error of its last candidacy only when it became the leader itself.

**Fix.** It also clears the error if any leader has answered it since.

**Test.** `tests/coordinator/test_election_errors.py`.

**Cost.** None.
