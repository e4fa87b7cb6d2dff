# A stale Delta Lake log hid a live Iceberg table

**Found by** an independent model tester of file formats, in 0.4.0.

**Symptom.** After a migration in place, an import of the directory had the 100 rows of the last Delta Lake version instead of the 250 of the Iceberg snapshot, with exit status 0.

**Cause.** Two logs were always taken for UniForm, which derives the Iceberg log from the other.

**Fix.** A directory is refused if it has a log of Delta Lake, Iceberg or Hudi that `delta.universalFormat.enabledFormats` does not derive from the one that is read. `TABLE/_delta_log` names the Delta Lake table,
as the metadata file names the Iceberg table, and a `DeltaTable` object is imported by that path. Choosing the log with the newer file was rejected: a copy changes the times, and a converter's output is newer than its source but may lag.

**Test.** `test_directory_with_two_logs_needs_the_current_one` and `test_log_that_uniform_derives_is_ignored` in `tests/lake/test_delta_log.py`.

**Cost.** Two more lookups of a directory. A table with a converter's second log must be named in the new way.
