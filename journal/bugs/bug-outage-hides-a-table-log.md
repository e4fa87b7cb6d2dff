# An outage hid the log of a Delta Lake table

**Found by** an independent model tester of object stores, with mocks. f43e12c has it too.

**Symptom.** If the request for `_delta_log` in a parent directory got 503, a partition of the table was imported with its superseded files.

**Cause.** The check of parent directories ignored every `OSError`, because credentials may be limited to the prefix.

**Fix.** An outage is raised, and gives status 4.

**Test.** `test_outage_does_not_hide_the_table_log_of_a_parent` in `tests/files/test_object_store_reads.py`.

**Cost.** None.
