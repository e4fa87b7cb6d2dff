# With SQLite, a lost server that was not replaced blocked all training

**Found by** an independent model tester of storage. f43e12c has the bug too.

**Symptom.** One of two servers had the job archive, and was declared lost. Every `train`, `job list` and `dataset delete` then exited with
status 4, and asked to start that server.

**Cause.** A blob counts as lost only once every registered server reports that it lacks it. `declare-lost` left the server registered, and
an absent server never expires while blobs are missing.

**Fix.** The leader unregisters an absent server that is declared lost, provided that another server is live. If it returns, it registers again.

**Test.** `test_server_that_is_declared_lost_needs_no_replacement` in `tests/consensus/test_lost_root.py`.

**Cost.** One SQLite read per second on the leader. `status` no longer lists the server, and `node drain` no longer knows it. A deletion now
discards the job records that only it had, as after an empty replacement.

**A drained server that was erased.** By itself it blocks nothing: deletions and imports succeeded directly after the erasure, on real processes.
If another server then loses a record, deleting its dataset exits with 4 and names the erased one, until that is declared lost too.
That is intended. The cluster cannot know of the erasure, and a drained disk keeps its copies, which would now be the only ones.
