# Audits and imports exhaust a worker

**Found by** a model tester at the target size, where a worker with 32 GB peaked at 33 GB in an audit, and by `benchmarks.admission`.

**Symptom.** A worker whose job peaks at 1.4 GB takes 2.5 GB in its audit, and 3.4 GB in that of a lasso. One with 702 MB and three threads trains on 4e6 raw rows,
and is killed by `import --on-workers` of the same files.

**Cause.** Only an audit's split made room, and nothing limited how many operations ran. Four shards took 0.3 GB each, and each parser 0.4 GB.

**Fix.** Every operation reserves its memory in [one budget](../memory-budget.md).

**Tests.** `tests/worker/test_operation_memory.py`, and `python -m benchmarks.admission`.

**Cost.** A worker that lacks the memory runs fewer parsers and shards at once. If one operation does not fit beside a running job, that job waits for it.
A worker with less than 0.72 GB refuses to parse a file of more than 2 to 4 MB, because one parser killed a worker with 516 MB.

**Failed attempt.** With an eighth of the batch size, reading a Parquet file still took 180 MB instead of 308, and a third more time. Lower `malloc` thresholds saved 17 MB.
