# Which limits and contradictions of 0.2.0 are bugs

A model compared each with the promises and the code. Times are from the journal files named, and were not measured again.

## Limits

| Limit | Decision |
|---|---|
| A different slow worker in each round makes a job 1.5 to 3.3 times as long (`scheduling.md`) | Speed. Rounds keep committing, and take 1.2 to 1.5 times as long |
| A worker that was slow once stays idle for a long time, and an added one may wait for a cold job | Speed. No time was promised, and its rows are with others. `docs/architecture.md` now has the rule, and a test is [expected to fail](bugs/bug-weakened-tests.md) |
| At full size, reloading the rows of 30% of the workers took 14 s (`round-engine.md`) | Promise 5 held. Even without the reload time, two deadlines are six rounds of 4.6 s, and an absence is detected in 4 s. The rounds that follow are speed |
| Absences in the first passes nearly double the rounds, so attempts wait for moving blocks | Speed. `tests/simulation/test_reassignment.py` includes that wait in its limit of two deadlines for the next commit |
| 400 small workers have no complete run at full size | Missing evidence. The manual claims no time for them |
| Rows are stored on three servers, and must fit in the workers' memory | Required. Promise 5 moves the rows of a worker that is cut off, so they cannot be only on its disk. Memory is a stated assumption, about 3.1 GB per 10 million rows |
| The model depends on the anchor as well as on the duals | No alternative exists for lasso: with `L2 = 0`, the duals give the signs of the weights but not their sizes. The anchor is committed with the duals, the audit compares bits, and the gap does not use it. The first version is [now audited](bugs/bug-audit-of-first-version.md). A loaded model is no round, and has no duals |
| Many versions never get a gap | No broken promise: `null` is no false bound, and a gap for each version would wait for every straggler. Promise 3 now says "at most once" |
| `model load` has no HTTP route | A missing feature. `docs/http.md` lists the routes, and never had it |

The simulator also timed promise 5 with more workers, in one seed each. Its data has 40 blocks, so this tests the detection and
not the transfer. The figures are deadlines until all blocks were reloaded.

| Workers | Paused | Cannot send | Reach only the leader |
|---|---|---|---|
| 100 | 0.57 | 0.58 | 1.94 |
| 400 | 0.51 | 0.57 | 1.69 |

More seeds of the last column exceeded 2, which was [a bug](bugs/bug-blocks-move-to-idle-cut-off-workers.md).

## Contradictions in the manual

| Between | Resolution |
|---|---|
| "Recovery loses no commit", and procedures that can | It loses none that a remaining node knows. [More is impossible](bugs/bug-declare-lost-after-rollback.md) |
| Writes wait for three servers, or accept two | Both are stated; see `replica-limits.md` |
| Jobs must end before an upgrade, or continue | They need not end. Those of 0.2.0 wait for the workers, and those of 0.1.0 start again |
| A slow worker gets fewer rows, or is evicted | It is evicted only if it does not report |
| Detecting an absence can take 3 s, but two deadlines can be 2 s | The code already made the deadline at least twice that time. The manual had omitted it |
| Added workers need no import, or wait for one | A cold job is enough |
| A version never changes, but for pins, restores and deletions | `pinned` and restores are named. Numbers continue after `model delete` |
| Every round publishes a version, or a selection publishes one | The exceptions are named |
| Retrying is safe, but a change may have taken effect | [Both now hold](bugs/bug-retry-repeats-or-denies-a-change.md) |
| The examples are idempotent, but must be paused after a rollback | [They release a job once](bugs/bug-retraining-attaches-to-old-rows.md) |
| Values up to 1e30 are accepted, but may not certify | They are read and trained on. `docs/input.md` links to the solver's limits |
| Deleted rows leave the workers, or stay for 12 hours | Only rows that still exist stay. Workers check every 10 s |
| Commits pause for at most 5 s, but 5.7 s were measured | The bound is for two servers in the simulator. The measurement also loses the leader, and is stated as no bound |
| `ModelReader` notices a restore, but must be restarted with SQLite | It notices if the file is overwritten in place. A new file is indistinguishable from a copy at the same path of another machine, and refusing copies is the stronger promise |
| etcd 3.5 to 3.7, or 3.4 and 3.5 | 3.4 to 3.7 are accepted, and only 3.4 and 3.5 were run |
| Admission assumes 0.28 GB for a server that peaks at 0.6 GB | The estimate is per feature, and omits the process itself: with 6.25M features it is 2.2 GB, against a peak of 1.2 GB. The manual now states the margin. No code changed |
