# No object could be imported from GCS

**Found by** an independent model tester of clients and connectors.

**Symptom.** Every `import` and `train` of a `gs://` URI exited with 2 and `OUT_OF_RANGE`, as in f43e12c. So did scoring Parquet and `.npz` objects.

**Cause.** Readers seek to the end for the size. pyarrow starts a GCS download at each seek, and the service answers a range
after the last byte with 416 (Arrow's issues 36725 and 38854). The project's mock answered 206.

**Fix.** `RemoteFile` keeps the position itself, and seeks only for a read within the object.

**Test.** `test_object_is_read_like_a_local_file` in `tests/files/test_object_store_reads.py`. The mock now answers 416.
The real service was not available for a test.

**Cost.** One Python call per buffer of a remote read.
