# While a recovery waited for known witnesses, commands did not say so

**Found by** an independent model tester of recovery.

**Symptom.** The CLI and `/v1/ready` reported only "no leader has initialized or restored the root pointer yet", without the nodes or the remedy.

**Cause.** Only requests to the leader quoted the last election's error, but a client first reads the cluster's id.

**Fix.** A read of an empty store quotes the error of the coordinator's last recovery.

**Test.** `test_new_cluster_requires_coordinators_that_know_no_other` in `tests/consensus/test_restored_history.py`.

**Cost.** None.
