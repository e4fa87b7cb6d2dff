# The remedy for a lost disk failed in a local cluster

**Found by** a review of the storage fixes. No release has it.

**Symptom.** With SQLite and one empty server directory, `cluster start` advised `node declare-lost`, which exited with 4.

**Cause.** The failed start had stopped all nodes, and the command needs a coordinator.

**Fix.** The error and the manual give the missing step, `cluster restart` of a coordinator. It needs no leader or server.

**Test.** `test_commands_that_a_failed_start_advises_admit_an_empty_disk` runs the commands in the error.

**Rejected.** Leaving nodes running after a failed start: the usual cause is a disk that is not mounted.
