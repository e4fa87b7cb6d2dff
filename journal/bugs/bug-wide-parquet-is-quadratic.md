# The import of a wide Parquet file took quadratic time

**Found by** a model tester, on real processes.

**Symptom.** A file with 100 rows took 8 s with 2,000 float columns, 27 s with 4,000, and minutes with 9,999.

**Cause.** `_infer_kind` in `formats/parquet.py` scans each float column for fractions. `_scan_column` opened the file for each, which converts the
whole schema. Empty columns, string samples and the label ranges of a sparse file used the same scan, and each empty column also copied a dictionary of all.

**Fix.** All scans that decide a file's columns share one open file. Under a profiler, reading 2,000 float columns takes 0.8 s and 9,999 take 6 s.

**Cost.** None measured. The file is closed before the rows are read, because threads cannot share it.

**Test.** `test_parquet_file_is_not_opened_for_each_float_column` in `tests/formats/test_wide_parquet.py` counts the openings.
