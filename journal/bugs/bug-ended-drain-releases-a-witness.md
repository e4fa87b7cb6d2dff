# A server is released right after its drain has ended

**Found by** a test of the suite.

**Symptom.** With SQLite, a changed root digest made `test_commit_requires_a_server_that_an_old_store_waits_for` fail: after an undrain, the server became a witness and was removed again. If the other server stopped within that second, no commit was possible.

**Cause.** The maintenance of the witnesses used a server set from before the commit, in which the server was still draining.

**Fix.** The register remembers the undrained servers of the newest root, and releases none of them.

**Tests.** `test_maintenance_that_overlaps_the_commit_does_not_release_the_server`, of whose 10 phases 5 fail on 0.4.0. The same digest showed that `test_restore_that_omits_the_directory_of_one_witness_is_not_undone` passed by its placement: keeping the later commits needs the newest root on the omitted server, which is so for three of five. It now omits a server with that root and one without, for which [keeping the commits fails](bug-kept-commits-lack-a-root.md). A model tester disputed a first replacement that had only the former.
