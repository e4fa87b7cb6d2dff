# One request with crosses of lists blocks `serve`

**Found by** a model tester, on real processes.

**Symptom.** A request of 1 MB with a cross of two lists of 100 ids kept `serve` busy for 15 s.

**Cause.** Rows with lists are scored one at a time, and each of the 1.2e7 combinations was hashed and looked up in Python.

**Fix.** `predict_rows` uses the kernels for a cross of 32 or more features, with the same sums. 1,200 such rows took 4.8 to 5.6 CPU seconds, and take 1.7 to 1.9.
Other requests still wait that long. A limit on a request's features would end that, but refuse requests that work.

**Test.** `test_request_crosses_long_lists_in_kernels` in `tests/formats/test_nested_columns.py`.

**Cost.** `predict_row` with three crosses took 18 to 20 microseconds, and takes 18 to 21.
