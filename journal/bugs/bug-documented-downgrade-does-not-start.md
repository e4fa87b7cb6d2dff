# The documented downgrade does not start

**Found by** a model tester.

**Symptom.** After the copy of the servers' and metadata nodes' directories was put back, every coordinator and worker of the earlier release exited with 2.

**Cause.** An upgrade raises the format version of every node's directory, and the procedure copied only some.

**Fix.** The procedure copies the directories of all nodes, with which the tester's control passed. The refusal itself is right: it keeps an earlier program out of an upgraded directory.

**Open.** No test runs the procedure as written.
