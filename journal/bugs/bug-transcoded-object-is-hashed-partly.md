# Only the first bytes of a transcoded GCS object identified it

**Found by** an independent model tester of object stores, with mocks. d66d123 exposed it; no release could import from GCS.

**Symptom.** For an object with `Content-Encoding: gzip`, `--replace` ignored a corrected label, and a reused name superseded a partition with other rows.

**Cause.** GCS reports the compressed size, but sends the decompressed content and ignores ranges. The digest covered only that size.

**Fix.** A remote file refuses every seek that needs the size or a range of such an object, and names the remedy. Reading it correctly
would take a download for the size and another for each seek.

**Test.** `test_transcoded_gcs_object_is_not_identified_by_its_first_bytes` in `tests/files/test_object_store_reads.py`.

**Cost.** Such objects cannot be imported. Sequential reads, as in scoring, still work.
