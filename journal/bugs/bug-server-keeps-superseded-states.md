# A server kept arrays that no request needed

**Found by** a model tester, on real processes with one server and one worker.

**Symptom.** In a chain of squared-loss jobs with large values and 200,000 features, the server grew from 208 to 1,192 MiB over 26 warm starts.
After [the coding of models](../coded-models.md), its peak with 5.0 million features also rose from 1,506 to 1,709 MiB.

**Cause.** Only a job with `keeps_sums` takes its predecessor's last states. After a cold job, or a warm start that recomputes its sums, they stayed until 32 jobs or a quarter of the memory.
A step also kept the coded tables of its base, and its transition, until the next attempt.

**Fix.** `OpenShards` names the model, and a job without `keeps_sums` frees the states of that model's earlier jobs. The sum of an attempt frees the base's tables, and the step frees its transition.

| Peak of the server, in MiB, in the last of several refreshes | 8e58e4e6 | Before | After |
|---|---|---|---|
| 5.2 million binary features | 1,501 to 1,537 | 1,602 | 1,386 to 1,423 |
| 4.2 million features, with 70% of the values not 1 | 2,099 | 2,167 | 1,952 |
| Seven squared-loss jobs with 270,000 features | 693 | | 335 |

**Tests.** `tests/server/test_shard_memory.py`.

**Cost.** A late worker that pulls the base after the sum makes the server code a table again, in 25 to 50 ns per column. If the new job fails before its first version, the next warm start reads the stored states.
The server's CPU time per refresh was 7.3 to 7.9 s at 8e58e4e6, and is 7.4 to 7.9 s.

**Open.** Beyond the fixed 0.4 GB, those two peaks are 210 and 390 bytes per feature. Admission assumes 350, which is too few if most features have values other than 1. At 8e58e4e6 they took 430.
