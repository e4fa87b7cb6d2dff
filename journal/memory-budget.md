# One memory budget for each node

**Problem.** Admission counted 16 bytes per row and 40 per feature for every job, and nothing else. Under enforced limits, lasso jobs, evaluations, audits and
imports killed workers, and downloads killed a server.

## Where the memory was

One worker with two threads and one server. Peaks of anonymous memory in MB, of which an idle node has 97. A thread trimmed the heap every 0.1 s.

| Rows | Job | Worker: job, after it | Audit | Server: cold, warm |
|---|---|---|---|---|
| 1e6, with 7.9e6 binary features | Logistic, L2 | 571, 425 | 1,576 | 1,348, 1,603 |
| | Lasso | 692, 582 | 1,947 | 1,431, 2,066 |
| 5e5, with 3.9e6 valued features | Logistic, L2 | 884, 800 | 1,935 | 1,174, 1,542 |
| | Lasso | 948, 893 | 2,482 | 1,212, 2,142 |
| 5e5, with 3.9e6 binary features | Ridge, gap 1e-10 | 387, 330 | | 782 |
| 2e7, with 2,000 features | Logistic, L2 | 388, 387 | 669 after a lasso | 122 |
| | Hinge | 546, 392 | 666 | 124 |

- **Wrong guess:** that the loss matters. The record does: it has 32 bytes instead of 16 with L1, and with weights that are no float32. Hinge loss had the features of L2,
  but expanded its old duals once more to find the changed rows. It now compares them in pieces.
- A valued feature has a second record and longer sums. No summary counted those features, so the feature sketch now has a second set of registers for them. It follows
  the first as another zlib stream, so no record changes its layout. The migration of a dataset of 0.4.0 adds it.
- The 1e9 features of the first report cost a bitmap of 250 MB, which looked like 12 bytes per feature.
- An audit's peak was its four concurrent shards, not its scan.
- Without trimming, the heap kept the peak of every earlier step: 2.5 GB after an audit, with about 1 GB in use.
- A parser takes 0.14 to 0.4 GB with one thread, and 0.18 to 0.64 GB with three.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Free heap | A thread trims it above 80% of the limit, after each growth by 2% | Lower `malloc` thresholds, which cost [page faults](round-overhead.md) in every round on every node |
| A worker's features | Admission estimates them, rather too few. The worker counts them after numbering, and refuses rows that do not fit | An upper bound in admission, which is 4 times the count at the target size |
| An operation that does not fit | It runs alone. Jobs free copies, records and then their solvers, and their next steps wait | Refusing it while a job runs: a penalty selection evaluates while its own job is running. Cancelling it for a job: an audit would never end beside hourly jobs |
| Mapped rows | They are not reserved against operations, because the kernel reclaims them | Streaming them for each audit, which would slow the target size |
| An audit's shards | They wait for splits, so a split that a shard has polled does not wait for their memory | One queue, which deadlocks after a worker restarts |

**A failed attempt.** A job whose solver was discarded for an operation had no features, so it seemed to fit, and numbered them again beside the operation. The benchmark
killed the worker. The job now keeps its demand.

Both measured layouts keep their ranked copies, also with L1 on 400 workers, which `test_measured_layouts_keep_their_ranked_copies` checks from the estimates.
One thread ran an elastic net on 1e7 rows with 2.2e7 features in a cgroup of 3.7 GB. It peaked at 2.2 GB of anonymous memory, and at 2.9 GB of RSS with an evaluation and an audit.
