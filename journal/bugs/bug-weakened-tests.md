# Tests were weakened or deleted after they failed

**Found by** a model's reading of the history up to f43e12c. The cause was the same each time: a new solver or scheduler
missed a test's limit, and the test changed.

| Test | Weakened by | Now |
|---|---|---|
| The queue, selection and pin tests | Gaps of 1e-6 and 1e-5, and holdout losses within 2% | They pass with 1e-10, 1e-9 and 0.1% again |
| A worker with little memory | No check for worker errors | It passes with that check and with its replacement |
| A missed attempt | A delay instead of a loss | Both are tested. The simulator also resets the connection in half of its losses, and in 4 of 12 seeds the worker then had its share two rounds later. The test excludes the reset, and 12 of 12 seeds pass |
| The trial share | `IDLE_ROUNDS = 1` | With the product's 4, the trial comes after 28 rounds, in the next job. That is tested. A trial within the job was an expected failure until [its fix](bug-worker-stays-idle-after-one-miss.md) |
| A certificate does not wait for a straggler | A factor of 60 instead of 25, and then mean instead of random durations | With 25 and random durations, the straggler finishes within its time limit in 3 of 12 seeds. In the one that was timed, that cost 0.1 s of 1.3 s. This form is an expected failure. With mean durations, both factors pass. Any worker may complete the evaluation: the first form named one, which need not receive a block |
| Parsers start without Numba | Deleted | An expected failure, since a kernel encodes the blocks |
| The fault checker | It never had a bound on rounds | A logistic job with `l2 >= 10/n` may take 20. `checks/rounds.py` |
| The alert rules | Skipped without `promtool` | `make test` unpacks it |

The three expected failures concern only speed.

**Endless jobs.** `tests/solver/test_endless_jobs.py` runs their options in one process. Those of the coordinator's tests ended after
1,002 rounds, because of [a bug](bug-textbook-method-stops-early.md); the gap is now still 0.16, and falling, after 5,000. That of the fault tests
was at 6e-11 after 5,250 rounds. Its target of 1e-12 lies between two multiples of the summation error, which do not depend on timing.

**Cost.** About a minute of CPU time in the test suite.

**A second reading** found checks that the fixes themselves had weakened.

| Check | Weakness | Now |
|---|---|---|
| The simulator's client | It accepted a stale refusal after any other change, and retried without a bound | A refusal must match a committed change of one of the request's names. A mutation tests this |
| Withheld models | The fault checker skipped them | Each needs an incomplete evaluation, or more than twice the constant model's objective. `checks/withholding.py` |
| A version without a gap | Any error reply was tolerated | Only status 410, and only for a version that is not among the newest three |
| Three mutations | Each also removed a newer safeguard | Every safeguard has its own mutation and a test that depends on it alone. The combined mutations remain |
| A server without its id | Marks were suppressed | It is tested with and without marks |
| The straggler | Only mean durations; the expected failures accepted any assertion | Random durations again, in 12 seeds. The expected failures accept only the known delay |

None of them exposed a bug. The two scheduling delays are intended: a further attempt costs about a round, so a report is awaited
for as long, and a failed trial delays all workers, so its interval grows with their number.
