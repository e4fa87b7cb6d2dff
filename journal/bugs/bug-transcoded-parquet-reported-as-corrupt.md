# A Parquet object on GCS with `Content-Encoding: gzip` was reported as corrupt

**Found by** an independent model tester of clients and connectors, as a lead. An `.npz` object already had the right error.

**Symptom.** Reading failed with "Parquet magic bytes not found in footer".

**Cause.** The Parquet reader uses pyarrow's file directly, without the check of `RemoteFile`, and sought the footer at the compressed size.

**Fix.** It gets the same refusal, which names the metadata and the remedy.

**Test.** `test_transcoded_gcs_binary_file_is_refused_with_its_cause`.

**Cost.** None.
