# Every shard reads all of a loaded model

**Found by** a model tester, on real processes.

**Symptom.** With 8 shards, a warm start from `model load` sends over 1.3 times the bytes of one from the trained version.

**Cause.** `upload_model` divides the weights by feature range, and `read_shard_weights` skips parts only if they have the job's shard layout.

**Open.** `test_shards_read_the_starting_weights_once` in `tests/checkpoints/test_known_issues.py` is expected to fail. It repeats the shards' reads
for the job's plan, and passes after `promote`.
