# The remedy for an old SQLite store understated its loss

**Found by** an independent model tester of storage, on real processes.

**Symptom.** The manual and the server's error said that deleting the marks loses the later commits. A dataset with a later import was lost whole, including its earlier partitions.

**Cause.** The old root names a superseded record, which garbage collection has deleted. The store has a copy of only the root, so no recovery is possible.

**Fix.** Both texts name that loss. The behaviour is unchanged, so there is no test.

**Cost.** None.
