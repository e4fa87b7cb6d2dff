# The import of a wide Parquet file takes quadratic time

**Found by** a model tester, on real processes.

**Symptom.** A file with 100 rows takes 8 s with 2,000 float columns, 27 s with 4,000, and minutes with 9,999.

**Cause.** `_infer_kind` in `formats/parquet.py` scans each float column for fractions. `_scan_column` opens the file for each, which converts the
whole schema.

**Open.** `test_parquet_file_is_not_opened_for_each_float_column` in `tests/formats/test_known_issues.py` is expected to fail. It counts the openings,
and passes with `numeric_columns`.
