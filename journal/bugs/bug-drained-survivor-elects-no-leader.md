# With SQLite, no leader was elected if only a drained server survived

**Found by** a review of the code, and reproduced by the test.

**Symptom.** Of two servers, one was drained, and the other was declared lost while no leader ran. Every election failed, and
`node undrain` needs a leader.

**Cause.** Only a leader unregisters a lost server. Until then it counted as the successor of the drained one, which so received no root.

**Fix.** The first commit of a term omits the servers that are declared lost.

**Test.** `test_cluster_restarts_if_only_a_drained_server_remains`.

**Cost.** With SQLite, one more store read per election.
