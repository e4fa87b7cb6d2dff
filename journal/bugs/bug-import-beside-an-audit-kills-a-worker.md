# An import beside an audit killed a worker

**Found by** a model tester, on real processes.

**Symptom.** A worker with 760 MB survived `import --on-workers` and `audit --on-workers` in turn, but not together.

**Causes and fixes.** The first fix alone failed in one of two runs, and the first two in their only run.

| Cause | Fix |
|---|---|
| Any operation could start beside an audit's shards, whatever its size, because the shards may wait for a split | Only a split may, and only after a shard has polled it in vain. So the splits of a second audit wait too |
| An idle parser kept 0.1 GB outside the budget while the next request waited | The pool ends idle parsers during that wait |
| The heap monitor trims only after growth, so the audit's free pages stayed when the parser started | The worker trims before a parser that would not fit beside its heap |

**Tests.** `test_operation_waits_for_one_that_does_not_need_its_result` and `test_audit_shard_that_fills_the_memory_can_start_its_split` in
`tests/worker/test_operation_memory.py`, and the last two tests of `tests/ingest/test_parser_memory.py`.

**Cost.** An operation that does not fit can wait until an audit's last shard. After a worker's restart, a split that does not fit starts up to 2 s later.
