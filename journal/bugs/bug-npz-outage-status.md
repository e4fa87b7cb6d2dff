# An outage while an `.npz` object was opened was reported as a corrupt file

**Found by** an independent model tester of clients and connectors.

**Symptom.** Status 2 and "File is not a zip file", instead of status 4.

**Cause.** `zipfile.ZipFile` replaces an `OSError` from reading the end of the archive with `BadZipFile`.

**Fix.** The reader raises the original error.

**Test.** `test_outage_while_opening_an_archive_is_not_invalid_input` in `tests/files/test_object_store_reads.py`.

**Cost.** None.
