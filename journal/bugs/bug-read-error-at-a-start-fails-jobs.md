# A read error during a server's start failed jobs and audits

**Found by** an independent model tester of the cluster.

**Symptom.** For 30 s after the errors had ended, jobs failed, `--warm-start` and `evaluate` exited with status 2, and `audit` with 1. Nothing was lost.

**Cause, fix and cost.** Those of [the lost records](bug-read-error-makes-records-lost.md). Commands now wait, or exit with status 4.

**Test.** `test_only_copy_survives_a_period_of_read_errors`.

**Clients of 0.2.0.** Their `audit` and `evaluate` still reported a missing blob, since their `FindBlobs` lacks `includes_recoverable`. That is now
the default, and cache expiry, commits and client probes opt out. On real processes, a 0.2.0 client exited with 1 and 2 before, and with 4 after.
`test_query_of_an_old_client_finds_a_blob_in_an_unreadable_pack` shows it. The cost is that a 0.2.0 worker keeps its cached copies of deleted rows
while an upgraded server has an unreadable header.
