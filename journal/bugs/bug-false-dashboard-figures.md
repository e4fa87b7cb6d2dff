# The dashboard showed false figures

**Found by** an independent model tester, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Time left" was 0 from the third penalty on | The current candidate began at the maximum of the earlier ones' rounds | Their sum |
| It ignored `--timeout` and `--max-rounds` | Only the gap was extrapolated | Both limit it |
| It counted a suspension as training | The rate used the time since submission | It uses the rounds' own durations, without the wait for rows |
| "Last round" was the time of a cancellation | The end of a job updates its elapsed time | The last round's record is used |
| After a selection, the gap under the chart was the last candidate's | It described the last round | It describes the published version |
| A hung coordinator stayed "Healthy" for 8 s | The page waited for its request's timeout | "Unknown" and gray sections after 1.5 s |
| Storage was "0 B" with the server dead | The scan added the servers that answered | The size is unknown while replicas may be on another, also in `status` and the metrics |

The progress line of `train` had the same errors about limits and suspensions, and now shares the estimate. The request timeout
was not shortened, because a response that explains an outage can take longer than 3 s.

**Tests.** `tests/coordinator/web/test_dashboard_figures.py` and `test_dashboard_faults.py`, in Chromium.
`test_the_time_left_extrapolates_the_gap_history` expected the rate by the time since submission. It now expects exactly the rate by the rounds' durations.

**Cost.** `stored_bytes` is `null` in more cases.
