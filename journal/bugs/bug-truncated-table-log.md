# A table's log that was cut at a boundary omitted files or deletes

**Found by** truncating the logs while [the readers were written](../lake-tables.md).

**Symptom.** A manifest list that ends after a block, or a Delta Lake commit that ends after a line, is valid. The import omitted data files or deletes, with exit status 0.

**Cause.** Neither file has a stated length or an end marker.

**Fix.** Both are compared with what the writer stated elsewhere.

| Log | Evidence |
|---|---|
| Iceberg | The numbers of data and delete files: those of the parent's list with the summary's changes, or without a parent the summary's totals |
| Delta Lake, by delta-rs | The numbers of added and removed files in `commitInfo`, or the paths that a repair lists there, for each commit after the checkpoint |
| Delta Lake, by any writer | The version checksum file, an empty commit, and a data file that is live twice |

**Test.** The tests of cuts in `tests/lake/test_iceberg_manifests.py` and `tests/lake/test_delta_log.py`. They cut after every block, and after every line of nine operations.

**Cost.** One more manifest list is read.

**Rejected.** Comparing only with Iceberg's totals: writers add to the parent's, so one wrong total persists, and every later import would be refused. Reports of such totals exist for ClickHouse and a fork of iceberg-rust.
Spark's `operationMetrics`: no Spark was available to check that they never exceed the actions, and a false refusal would last until the next checkpoint.

**Open.** A cut is undetected if the writer stated no such count: the shortened file is then, byte for byte, a complete log of a smaller commit. That is a Delta Lake commit without delta-rs's metrics and without a checksum file
of the imported version, or an Iceberg snapshot without file counts in its summary. A writer that commits on top of a cut manifest list makes the loss part of the table.
`test_truncated_commit_without_metrics_or_a_checksum_is_refused` is an expected failure.
