# An outage gave exit status 2 in a Delta Lake log and in an export

**Found by** two independent model testers, of file formats and of the clients, in 0.4.0.

**Symptom.** A 503 for a commit file, and an unreachable store in `export --output s3://...`, gave 2 instead of 4, so a scheduler would not repeat the command. The first message had escape sequences.

**Cause.** There were three classifications. That for deltalake's client searched for `status code: 503`, but deltalake breaks its messages at each colon. That for uploads knew no outage.

**Fix.** `files/outages.py` is the only one. deltalake [reads a local copy of the log](../lake-logs.md), so its client and the conversion of the URI's options are gone.

**Test.** `test_outage_in_a_delta_log_is_no_invalid_input` in `tests/lake/test_object_store.py`, and `tests/files/test_object_store_writes.py`.

**Cost.** See [the design](../lake-logs.md#measurements).
