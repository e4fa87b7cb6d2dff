# A rerun, a repeated end or a Hive copy counts twice

**Found by** a model tester.

**Symptom.** An import stored a shuffled copy of 1,000 rows, a file that started with the last 20 rows of another, and one file under `host=a` and `host=b`, each with status 0.

**Cause.** Only digests of ordered rows and windows of 30 rows were compared, and both include the columns of Hive directories.

**Fix.** An additive digest over ranges of files, anchors at both ends, and a digest of the bytes. [The decision](../reordered-rows.md) has the limits and the cost.

**Tests.** `tests/ingest/test_reordered_rows.py`; `test_rerun_of_an_hour_is_refused_until_it_replaces_the_first_run`, `test_copy_in_another_hive_directory_is_refused_unless_it_may_be_chance`.

**Open.** A rerun that also adds or changes a row still counts twice. [Samples of the rows](../reordered-rows.md#a-rerun-that-also-changes-rows) found it, but [refused routine tables](bug-same-keys-are-refused-as-a-rerun.md) and were removed.
`test_rerun_that_changes_some_rows_is_found` is expected to fail.
