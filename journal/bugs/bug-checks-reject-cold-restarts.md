# The checks rejected a valid cold restart, so tests disabled them

**Found by** a model's review of the checks.

**Symptom.** The fault checks took the model that a restart discards for one that was withheld without a reason, and rejected the rounds without a
model after it. The simulator rejected every restart and stall, so `test_cold_restart.py` and `test_stalled_job.py` replaced or disabled its checks.

**Fix.** No test replaces a check. The one that skips round numbers exempts only the two messages about them.

| Checker | Accepts |
|---|---|
| Simulator, restart | A job that the test names, whose committed state proves the stall, that is warm and has 200 rounds left. The new plan, manifest and job must equal those of a cold start of the same problem |
| Simulator, failure | Such a stall if the job cannot restart, and its last model has a gap. A stall in a seed's workload is still a violation |

The injected stall now advances the safeguard's step count, so the product raises the error itself.

**Tests.** `tests/simulation/test_cold_restart.py` has 13 changed builds or undeclared stalls.

**Undone for the fault tests.** 9345fd1 also let their checks accept one restart of any warm start after round 1,000. On real processes with 100 readers,
a restart after round 1,461 passed them. But responses cannot prove a stall, and an independent model reviewer showed three wrong histories that
they newly accepted, such as a restart while the gap fell by 1% per round. No fault workload stalls, so those checks reject every restart again.
