# The checks rejected a valid cold restart, so tests disabled them

**Found by** a model's review of the checks.

**Symptom.** The fault checks took the model that a restart discards for one that was withheld without a reason, and rejected the rounds without a
model after it. The simulator rejected every restart and stall, so `test_cold_restart.py` and `test_stalled_job.py` replaced or disabled its checks.

**Fix.** No test replaces a check.

| Checker | Accepts |
|---|---|
| Simulator, restart | A job that the test names, whose committed state proves the stall, that is warm and has 200 rounds left. The new plan, manifest and job must equal those of a cold start of the same problem |
| Simulator, failure | Such a stall if the job cannot restart, and its last model has a gap. A stall in a seed's workload is still a violation |
| Fault tests | One restart of a warm start, after round 1,000 and with 200 rounds left. Its first model must be published at once, and have the constant model's objective. Rounds without a model take no version number |

The injected stall now advances the safeguard's step count, so the product raises the error itself.

**Tests.** `tests/simulation/test_cold_restart.py` has 13 changed builds or undeclared stalls, and `tests/faults/test_withholding_checker.py` the altered histories.
On real processes with 100 readers, a warm start with an unreachable gap restarted after round 1,461, and the history had no violation.

**Limits.** Responses lack the estimate of the gap that defines progress, so the fault checks require only enough rounds for a stall.
They compare a restart's first model with the constant one only if it has a gap or was downloaded.
