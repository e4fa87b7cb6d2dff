# A job that stopped left its last version without a gap

**Found by** an independent model tester of the clients.

**Symptom.** `Lasso().fit` on labels with a deviation of 1e5 ended after 11 rounds with `dual_gap_ = inf`.

**Cause.** An unreachable target, and likewise a stall, raised an error before the last bounds were committed.

**Fix.** Both now end the job as `max_rounds` does: the head's bounds and the failure are one commit.

**Test.** `tests/simulation/test_stalled_job.py`, and the last test of `tests/client/test_uncertified_versions.py`.

**Cost.** A stalled job evaluates the rows that its last pass missed.
