# A GCS outage at the start of a download was reported as invalid input

**Found by** the model that fixed [named objects](bug-named-object-is-refused.md).

**Symptom.** If metadata requests succeeded and a download failed, the error was about a closed file, with status 2.

**Cause.** pyarrow starts a GCS download when it first checks whether the file is closed. After a failure, it discards the
error and reports a closed file.

**Fix.** A file that is closed directly after opening is opened again as a stream, which raises the cause: status 4 for an outage,
2 for a denial. If that succeeds, the failure was temporary and the status is 4.

**Test.** `test_failed_gcs_download_reports_its_cause`. Its mock runs in another process: in a thread it deadlocked, because
pyarrow holds the GIL during that request.

**Cost.** A lasting outage is reported only after GCS's retry limit has expired for both requests.
