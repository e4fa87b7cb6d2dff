# `ModelReader` loaded Numba

**Found by** `test_child_scores_a_row`, whose two cases that wait for the import of Numba timed out. No release has it.

**Cause.** Since 2257677, `client/models/downloads.py` imported the solver's records at module level.

**Fix.** `read_trained_partitions`, their only user there, imports them when it is called.

**Test.** The same test, unchanged.

**Cost.** None.
