# Files that other tools leave beside the data, and two gaps of pyarrow's S3 client

| Symptom | Checked against | Decision |
|---|---|---|
| Empty `NAME_$folder$` objects became partitions, and counted in `--keep-last` and `--half-life` | The same suffix in EMRFS's settings, Alluxio and s3fs | A hidden name, also locally, because a copy of a bucket has them |
| `__null_dask_index__` became a categorical column | `NONE_LABEL` in Dask's Parquet writer | An unnamed column, like pandas' `__index_level_0__`. A named index stays a feature, and so does the column in a stored specification |
| `train.txt.weight` was read as LIBSVM rows without features, and the squared loss certified | XGBoost's `DMatrix::Load` (`.group`, `.base_margin`, `.weight`); LightGBM's `Metadata` (`.weight`, `.init`, `.query`, `.position`) | Refused by suffix, if each line has one value. Skipping would silently drop the weights. A check for the data file beside it would miss a compressed one |
| `export --output m.onnx` wrote an npz file | | Any other suffix is refused before the download or the job. No suffix still means npz, for `/dev/stdout` |

## One 503 on a short read

`GetObjectRange` in Arrow's `s3fs.cc` gives the AWS SDK a stream over the caller's buffer. An error document that is longer than the range fails as
"Failed to flush response stream", without the status and without a retry.

The first idea was a minimum length for reads. It cannot work: Arrow cuts a range at the end of the object, so a tiny object has only short reads, and the
Parquet reader chooses its own ranges. That error is therefore retried three times.

78596b6 retried in `RemoteFile` alone and read Parquet through it, on the wrong guess that pyarrow requests one range at a time anyway. It requests the columns
of a large row group concurrently, but locks a Python file for each read. A 92 MB file of 21 columns, from a mock with 30 ms per request, took 8.5 to 9.4 s
instead of 4.9 to 5.4 s (four alternating runs, two threads). So Parquet keeps the native file, and `RetryingParquetFile` repeats the whole call.

## An empty first page

`IsNonEmptyDirectory` in `s3fs.cc` requests one key and ignores `IsTruncated`, so an existing prefix was refused as absent, and an unseen `_delta_log` let a
Delta Lake table through. A listing with a `FileSelector` follows the continuation tokens. GCS already confirmed each absent path with one; now every file system does,
which removes a condition and costs one request per absent path.
