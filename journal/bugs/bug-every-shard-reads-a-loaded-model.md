# Every shard read all of a loaded model

**Found by** a model tester, on real processes.

**Symptom.** With 8 shards, a warm start from `model load` sent 17.3 MB instead of 9.9 MB. With 1,024 shards and a model of 1 GB, the servers would read and decode 1 TB.
Another shard count had the same effect.

**Cause.** `upload_model` divides the weights by feature range, and `read_shard_weights` skips parts only if they have the job's shard layout.

**Fix.** Once such a job is admitted, the servers store the model in its layout: each splits a few parts into one fragment per shard, and then merges one shard's fragments.
The leader commits a plan and a manifest that name the copy. That also covers a restart after lost state, and a job that an earlier release left queued. The audit of a first version reads the same copy.
If every server fails at it, as with full disks, the job continues from the original.

**Tests.** `tests/checkpoints/test_starting_weights.py`.

**Cost.** The model is read and written twice, at 210 to 280 core-ns per weight over all servers. The copy takes space until the job's first version is deleted. No stored format has changed.

**Failed attempt.** The leader made the copy itself. That took 17 s for 6.4e7 weights, so four minutes at the target size, which is about as long as the reads that it replaced (both calculated).
