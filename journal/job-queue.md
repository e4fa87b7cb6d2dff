# Priorities, penalty selection, and what a coordinator retains

## Priorities

A suspension is a leader change in miniature: the queue cancels the runner after a commit, and later creates a new
one from the job's head. The runner has no code for it. Suspending at once would be simpler still, but frequent short
jobs could then keep a job with long rounds from ever committing. A job that commits nothing is suspended after 30 s.

## Penalty selection

Readers must never see a rejected candidate, and the job must survive a leader change.

| Option | Why not |
|---|---|
| A loop in the client | Ends with the client, and is unavailable over HTTP |
| A child job per candidate | The parent has no rounds, so progress, the dashboard and the metrics must all merge two jobs |
| A hidden model per job | Every listing must filter it, and its version numbers look like those of the real model |
| One job whose versions have the number 0 (chosen) | |

The root's transitions renumber the rounds and store no version 0, so the runner does not know about candidates.
The job holds its datasets and its best version against garbage collection until it publishes that version.

## Coordinator memory

The leader had 148 MiB after 2,200 rounds and 1,069 MiB after 10,000. Every 64 rounds it rewrote the whole history as
a new blob, and one LRU cache of 64 records kept the superseded copies. The job archive had the same pattern.
A chain of history blobs would keep every round, but garbage collection would visit it link by link, and `job show`
would still load all of it. The history is now a sample of at most 1,000 rounds, and each record type has a small cache.
The coordinator's RSS on 2,000 rows is 96, 106, 107 and 108 MiB after 100, 2,200, 5,000 and 10,000 rounds, and 109 MiB after 500 more jobs.

## Measurements

Three local workers on three shared cores, generated clicks, `l2*n` from 128 down to 1, one run each.

| | 2M rows, 25,000 features | 20,000 rows, 500 features |
|---|---|---|
| Eight cold jobs | 50 rounds, 17.9 s | 57 rounds, 1.9 s |
| One job with eight candidates | 23 rounds, 8.6 s (3.8 mean cold jobs) | 40 rounds, 1.8 s (7.6 mean cold jobs) |
| A job with a higher priority, beside a long one | 2.8 s (2.2 s alone) | 0.31 s (0.2 s alone) |
| `pin_version`, `upload_model` | 0.02 s, 0.04 s | 0.01 s, 0.02 s |

On the small input a warm candidate still needs four or five rounds, against six from a cold start.

23 jobs with eight candidates each, suspended by 57 other jobs while a leader, server or worker was killed 57 times, each published
exactly one version, which passed the audit and had the reported holdout loss.
