# With one of three servers stopped, a leader that could not call a second kept its lease

**Found by** an independent model tester of the cluster, at 4be802f.

**Symptom.** Commits and job reads stopped, although the other coordinator reached both running servers.

**Cause.** A probe failed only if fewer than half of the servers with heartbeats answered. One of two is too few to commit.

**Fix.** It fails if a node with heartbeats does not answer, and those that answer are no majority of the known nodes.

**Test.** `test_leader_resigns_if_its_calls_fail_after_other_nodes_stopped[server-1]`.

**Cost.** A leader that reaches exactly half of the nodes of a role can now cause an election.
