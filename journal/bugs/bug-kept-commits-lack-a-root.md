# The remedy that keeps later commits can leave no root

**Found by** a model tester.

**Symptom.** With etcd and five servers, a restore of copied directories omits one server. The error offers to keep that server's later commits. After that remedy there is no leader: "no server has Root".

**Cause.** Every witness has the root pointer, but only three of five servers had the root and each other blob. The restore has removed them from the others.

**Open.** The error should offer that remedy only if the blobs exist. The other remedy, which completes the restore, works.

**Test.** `test_restore_that_omits_the_directory_of_one_witness_is_not_undone[keep_commits-5-False]` is expected to fail.
