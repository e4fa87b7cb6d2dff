# Uncertified jobs of a warm-start fuzzer

A short run of a model tester's fuzzer left 10 of 30 jobs uncertified. The same 500 jobs then ran once on each commit, with 3 workers.

| Method | Jobs | Uncertified at f43e12c | At b5d6df8 |
|---|---|---|---|
| `anchored` | 431 | 13 | 3 |
| `cocoa+` | 69 | 18 | 20 |

All 23 reached the fuzzer's `max_rounds=80`. A sequence keeps its method for most of its 10 jobs, so a short run can have many such jobs.

- The sequences of the 3 anchored jobs, which have hinge loss and a gap of 1e-5, certify with a limit of 1,000.
- The `cocoa+` jobs are slow, as documented. With a limit of 1,000, 68 of the 70 jobs in seven of the affected sequences certify. The anchored method certifies all 60 jobs in six.
- f43e12c certified 2 of the 20, in 48 and 50 rounds. That did not repeat: in four runs it took 131 and 87, and the new code 100-132 and 80-97.

None showed a bug.
