# Reads failed at an old coordinator during a rolling upgrade

**Found by** the model that wrote the rolling upgrade test, before any release had the bug.

**Symptom.** If an upgraded coordinator won an election, the remaining ones of 0.2.0 answered reads with "stored Root has
format_version=2". Clients take that for invalid input, and do not fail over.

**Cause.** Every coordinator serves reads from the root, and a new leader's first commit writes record version 2.

**Fix.** A coordinator that wins the lease releases it if a registered coordinator of an earlier release answers a read.
One that is stopped, or already cannot read the root, does not count. If it returns, it refuses reads with that error, and
exits when it wins an election.

**Test.** `test_new_coordinator_leads_only_after_the_last_old_one` in `tests/compatibility/test_rolling_upgrade.py`.

**Cost.** An election during an upgrade can take several attempts. While the registration of an old coordinator remains
and its address drops packets, each election takes 3 s longer. Otherwise an election makes no further call.

## A coordinator that was paused

An independent model tester of operations found at aba9e37 that a pause during one election suffices, and that new clients
exited with 2 as well. They now take that error for an unavailable coordinator, and call the others
(`test_client_fails_over_from_an_outdated_coordinator`).

**Open.** An old client that calls the old coordinator still exits with 2, because no new program takes part
(`test_outdated_coordinator_serves_an_old_client`, expected to fail). A new leader that waited for a silent old coordinator
would turn one crash during an upgrade into an outage.

Closed by [protocol-version.md](../protocol-version.md): old programs are refused.
