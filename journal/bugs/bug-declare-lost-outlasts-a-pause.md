# With SQLite, `declare-lost` of a paused server disabled its disk check

**Found by** an independent model tester of operations, from the code, and shown in the simulator.

**Symptom.** A silent server was declared lost, and then resumed. At its next start, however much later, it was accepted with an empty directory.

**Cause.** Only a start consumed the declaration.

**Fix.** A running server deletes a declaration of its loss at its periodic check, within 10 s.

**Test.** `test_server_that_resumes_after_it_was_declared_lost_requires_its_disk_again` in `tests/consensus/test_lost_root.py`.

**Cost.** One SQLite read per server every 10 s.
