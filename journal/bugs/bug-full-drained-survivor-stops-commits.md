# Every commit failed on a nearly full drained survivor

**Found by** an independent model tester of clusters.

**Symptom.** With SQLite, one server was drained, and the other was declared lost. If the survivor had less than 64 MiB free, every commit failed.

**Cause.** A commit [omits the mark](bug-drained-stalled-disk-delays-commits.md) of an unwritable server whose drain is complete, and a nearly
full one counts as unwritable. So no server stored the mark.

**Fix.** That of [the survivor's release](bug-drained-survivor-stays-released.md): if all servers are drained, none is omitted.

**Test.** `test_nearly_full_drained_survivor_accepts_commits`.

**Cost.** If all servers are drained, a stalled disk delays each commit by 2 s.
