# Fault checks skipped omitted rounds, coordinators' disks and old clients

**Found by** a model's comparison of the checks with those of f43e12c, after [two earlier readings](bug-weakened-tests.md).

**Cause.** The checks were adapted to withheld models, known records and conflicts only as far as the tests needed to pass.

| Check | Weakness | Now |
|---|---|---|
| Version numbers | Any omitted round could count as withheld | Only one that some response lists as withheld |
| Withheld models | Accepted if the next round was omitted | The rounds of all responses are merged. A missing one is a violation, unless the numbers prove that it was published |
| Published models | Not compared with the divergence limit | Compared, by their bound or their downloaded weights. Only a cold job's first model and a calibration may lack a gap |
| Four unevaluated models | Not checked | A fifth needs an absent worker, other owners, another leader or a failed status request at that time |
| The workload of `record --train` | Downloaded version `None` if the first model was unevaluated and all others diverged. No test ran it | It audits the last version. `tests/faults/test_workload.py` |
| Simulated power loss | Spared a coordinator's disk | Includes it. The extension `coordinator_disks` also empties, reverts, corrupts, fills and tears it |
| The simulator's client | Never behaved like 0.2.0, and accepted a change that was applied despite a conflict | The extension `old_clients`. In all seeds, a conflict must be refused |

**Evidence.** Of all 59,049 histories of five rounds that are omitted, have no model or have a version from 1 to 7, the previous check accepted 124
that f43e12c rejects, and this one none. On real processes it reports four changed builds: a limit of five unevaluated models, no divergence limit,
a limit of half the constant model's objective, and publication without an evaluation. `tests/faults/test_publication_checker.py` and
`tests/simulation/test_extensions.py` hold the altered histories and the mutations. Seeds 0 to 149 sent the same requests as before.

**Result.** No bug of the product appeared in 3,000 seeds with both extensions, in two runs of 240 s with random faults, or in 40 jobs with slow workers.

**Limits.** The checker rejects a warm start that stalls and restarts cold, because its constant model can lack a gap or follow a round without
a model. No fault test has such a job. **Cost.** About two minutes of CPU time in the test suite.
