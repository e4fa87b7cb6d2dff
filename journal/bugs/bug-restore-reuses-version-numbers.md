# A restore reuses version numbers

**Found by** reading the manual of f43e12c, which states it. It stays a documented limit.

**Symptom.** After a restore, the latest version is that of the backup, and later versions get numbers that had other weights.

**Why no fix is possible.** A restore puts back every directory. The cluster then has exactly the state that it had when it
was restarted after the backup. It cannot know whether any version was issued in between, or how many. Numbers from a clock
would not be reused, but they would no longer be consecutive, and the latest version would still go back.

`ModelReader` notices a restore (`test_reader_notices_a_restored_cluster`). Other readers can compare the `weights` digest.
