# The search for equal rows could block the renewal of an import's lease

**Found** by reading the code after [a similar bug](bug-import-planning-blocks-the-lease.md). No expiry was observed.

**Cause.** With hashing version 1 and the log transform, `inherit_rows_digest` scanned all partitions for each written file
without returning to the event loop.

**Fix.** It yields before each file's scan. The total work is still quadratic.

**Test.** `test_search_for_equal_rows_yields_to_the_event_loop`.

**Cost.** One iteration of the event loop for each file of such a dataset.
