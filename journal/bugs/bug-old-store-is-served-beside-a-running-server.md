# An old SQLite store was served beside a running server

**Found by** an independent model tester of storage, on real processes.

**Symptom.** Only the store was restored from a backup, and the coordinator was restarted. Reads went from version 4 back to 2, and changes were
acknowledged and overwrote the server's marks. Before ead0aa3, the collected root gave an error instead. With a root that still existed, the old store was accepted then too.

**Cause.** A coordinator trusted any server that had received a commit since its start, without comparing its mark with the store. Since ead0aa3, it also read the store's copy of a missing root.

**Fix.** A starting coordinator compares the marks of the servers that answer with the store. The copy is read only after all servers have answered, and none has a mark that the store lacks.

**Test.** `test_old_store_is_refused_beside_a_running_server`. [One case is open](bug-store-replaced-under-a-coordinator.md).

**Cost.** One store read at a coordinator's start, and one call to each server for each read of the copy.
