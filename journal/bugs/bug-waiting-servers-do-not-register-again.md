# A second rollback left the cluster without a leader

**Found by** the simulator at 7ff3639: seed 31308, and seed 67178 with
`--faults rollback late_swap duplicate_node empty_disk old_disk replacement kill partition`.

**Symptom.** No leader was elected again. Coordinators asked for witnesses that were running, and those logged
`join_delayed`, because no leader had restored their commit. No data was lost.

**Cause.** A server that starts with a mark beyond the store registers once, and then waits in `verify_history` until a
leader restores the store. It renewed its registration only after joining. If another rollback erased the registration
during that wait, the candidates, which read the marks of registered servers only, never found it.

**Fix.** `LeaderLink.run` registers and lists the nodes again before each attempt of `verify_history`.

**Test.** `test_servers_that_wait_for_a_restored_store_register_again` in `tests/simulation/test_rollback.py`.

**Cost.** A few more metadata reads per attempt, only while a server waits to join.

**Checked.** A waiting duplicate takes the registration of a paused server, as any duplicate does. In the simulator, with and without a rollback,
the paused one exited when it resumed, and the cluster kept its commits.
