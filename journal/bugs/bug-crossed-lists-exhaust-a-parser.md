# A cross of lists exhausts a parser

**Found by** a model tester, on real processes.

**Symptom.** A Parquet file of 6 MB with a cross of two lists of 100 ids takes 4.3 GB to import.

**Cause.** A chunk has up to 2^22 stored values, and their cross 50 times as many features.

**Fix.** The cross raises `BatchSizeError` before it allocates more than 2^21 features. The reader then converts the chunk in parts, and so does `predict_table`.
With 10,000 such rows, the parser peaks at 0.4 GB with one thread, and 0.64 GB with three.

**Test.** `test_batches_of_crossed_lists_have_a_bounded_size` in `tests/formats/test_nested_columns.py`.

**Cost.** Such a chunk's columns are hashed twice.
