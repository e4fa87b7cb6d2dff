# An upgrade from 0.1.0 stopped at the first of five servers

**Found by** an independent model tester of operations.

**Symptom.** With five or more servers, the first upgraded one answered `/v1/ready` with "the leader is changing the
witnesses" indefinitely.

**Cause.** Readiness required five witnesses. A leader of 0.1.0 keeps three, and is upgraded after the servers.

**Fix.** Three witnesses suffice while the root record has no ballot, which shows a leader of an earlier release. A first
attempt recognized that leader by an empty cluster id, but 3a6c01a already stores one.

**Test.** `test_upgrade_keeps_data_jobs_and_clients[0.1.0-3-6]` in `tests/compatibility/test_rolling_upgrade.py`.

**Cost.** Under a leader of 0.2.0, an added fifth server can be ready before it is a witness.
