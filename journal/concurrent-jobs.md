# Several jobs at once

This replaces the priorities of [job-queue.md](job-queue.md).

## Problem

Release 0.3.0 ran one job at a time, and each job released all state of the previous one. Five jobs of 0.3 s took 10 s each behind one of 12 s.
With a higher priority they made that job take 52 to 59 s, and a job on 20,000 rows made the next warm start take 4.9 s instead of 1.4.

## State

**Nodes keep state and fencing by plan digest.** [exchange-formats.md](exchange-formats.md#concurrent-jobs) had decided on a `job_id` in every message, and on `CloseJob`. Neither was needed:
a plan names its job, and the messages without a plan have an attempt id, which is unique. Each heartbeat reply and each load lists the running plans, with the leader's newest id.
Unlike a message at a job's end, that survives losses and a change of leader. It only decides what may be evicted.

| On a worker | Belongs to |
|---|---|
| Mapped and verified blocks, and the cache on disk | All jobs |
| Solver, duals and the cached model | One job. A later job takes them over if it keeps half of their blocks |
| Tasks and the newest attempt id | One job. A new state refuses every attempt up to the newest of any evicted one, so no task runs twice |

Stopped jobs are evicted by age, **except the largest, which goes last**. Plain LRU would evict the main job's state first, because it is the oldest when the small models run.
The leader's block tables and placements follow the same rule.

## Sharing the workers

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Disjoint workers | The main job would lose workers, and with them warm state |
| The leader grants workers for one attempt at a time | A job of 0.3 s waits for a pass of 5 s in each round, or else holds the workers while it commits |
| A pass yields at its clock checks | The leader's deadlines still need to know about it, and the simulator cannot block a thread |
| The operating system shares the cores, and the leader knows who shares (chosen) | |

During an attempt the leader notes the other jobs and the operations on each worker. A worker with `k` more than the rest gets `1 + k` times the time, and its speed is not measured.
A shared attempt has no predicted time limit, and a limit that was already sent is lifted. In the simulator, with a small job on two of six workers,
the large job included all workers in 13 of 13 rounds with these rules, and in 5 of 13 without them. Its rounds then wait for those two workers: 1.6 s instead of 0.4, on one simulated core each.

**Wrong guess:** that a neighbor on all of a job's workers delays them equally, so that their speeds remain comparable. That holds for the large job. The small one measured 0.51 for one of its two workers,
which the large job then used. Now only a job on all workers, with no larger one beside it, measures speeds.

The absence timeout was one value for the cluster, which a job with short rounds would have lowered to 0.5 s for all. Each job now applies its own, and the membership has the longest.

## Admission

A job reserves its duals, its features and its rows on each worker, and its shards on the servers. The rows count only up to 75% of a worker's memory, so that a job that streams them leaves room for small ones.
A worker is assumed to have `k^(-1/3)` of the features with `k` workers, which fits the 25% of the target size and was not checked elsewhere. An error costs time: a job that runs out of memory beside others
restarts without the last of them, which waits until a job ends or a node joins. If the present nodes cannot hold it even alone, it waits itself.

A block that a selection only references counts with the fraction of its rows that is selected, because the worker keeps a filtered copy.

An admitted job becomes `running` with its first round, or with a commit of its own after 1 s. So a short job needs no further commit, and a long one is not shown as queued while it loads its rows.
`bytes_sent` stays an estimate, and the manual says so: blobs, replication and heartbeats name no job, so exact counts would need a job id in every message.

A job that is alone still uses all workers, so it is as fast as before. A suspension no longer replaces the runner: it waits before its next round, and so keeps its assignment, timing and last updates.

## Commits

The commits of jobs that wait for the same swap share the next one. If that fails before the swap, each is repeated alone, so a job with a lost blob fails alone.
Requests of users are not batched: their replies depend on the root directly after their own change. Planning holds the lock of those requests, so submissions of one priority queue before it,
and the commit of an import waits for one of them instead of 24. A submission that waits there for 0.75 s is told so and repeated, which restarts its timeout. Planning outside the lock would gain nothing, because it is Python code on one core.

## Measurements

`benchmarks.sharing`: 8 one-core workers, with etcd, three coordinators and three servers on three more cores, on a machine with a load average of 30 to 68.
The large job has 16M rows, and a small one 20,000. Each figure is the ratio to the same job alone. The series ran one after another, not alternately.

| | 9c1aceed | Load 30 to 57 | Load 36 to 68 | b54c25d3, load 90 to 134 | Target |
|---|---|---|---|---|---|
| The slowest of five small jobs beside the large one | 14.4, 12.1 | 2.5, 2.9, 3.3 | 3.0, 3.2, 4.4 | 3.1, 2.6, 2.4 | 3 |
| That large job | 1.20, 1.13 | 1.01, 1.16, 1.20 | 1.02, 1.13, 1.12 | 1.29, 1.08, 1.08 | |
| The large job, suspended by five with a higher priority | 2.39, 2.35 | 1.15, 1.18, 1.49 | 1.19, 1.65, 1.46 | 1.65, 1.30, 1.38 | 1.2 |
| A warm start after a small job | 1.10, 1.54 | 0.82, 1.10, 1.02 | 0.99, 1.25, 0.92 | 1.36, 0.88, 0.71 | 1 |
| 24 models together, against one by one | 1.05 | 0.64, 0.49, 0.58 | 0.50, 0.54 | 0.48, 0.53, 0.48 | 0.5 |

In the last series the workers had reserved cores, but the other nodes did not. Alone, a small job took 1.25 to 1.9 s there, and the large one 7.6 to 9.5 s.

Before that, a small job took 0.85 to 1.33 s and the large one 6.9 to 8.6 s (1.0 and 7.9 to 8.5 s at 9c1aceed). The target of the third row assumed 0.3 and 12 s; here the five suspensions alone last over half of the large job.
In the first series 24 clients polled at once, and in the second one. An earlier series, in which an urgent job used all workers, had 1.45 to 1.83 in that row, but also half the rows and only 8 cores.

In the stage `sharing` of `benchmarks.retrain`, the selections of rows dominate. [selections.md](selections.md#many-selections-at-once) has their costs.

## Tests

| Changed | Why |
|---|---|
| `test_higher_priority_suspends_a_job_that_later_resumes` | It required that a job of equal priority waits. The urgent job no longer waits for the other's commit either |
| `test_suspended_job_keeps_its_feedback_and_the_last_updates`, `test_every_fifth_model_is_evaluated_and_published` | They blocked a runner until its suspension replaced it. They now release it. A job that continues in place needs no drift shifts |
| `check_priorities` of the mixed load | It no longer requires that one job runs at a time. A lower priority still commits at most once |
| `test_only_the_current_job_can_stall` | Every running job can stall, by the leader's clock |
| `test_preload_may_overtake_the_first_load_of_a_job` | Loads share no lock any more |
