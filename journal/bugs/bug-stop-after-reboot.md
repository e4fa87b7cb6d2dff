# A stop after a reboot could kill an unrelated process

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** `cluster stop` killed a process that had a node's process id and start time in a later boot.

**Cause.** A process's identity did not name the boot.

**Fix.** It includes the kernel's boot id. Identities that an earlier release wrote have none and match as before, so
that its running nodes can be stopped.

**Tests.** `test_stop_spares_a_process_of_another_boot`.

**Cost.** An optional field in `cluster.json`.
