# A truncated .npz file was reported with the caller's exception

**Found by** an independent model tester of object stores, with mocks. It is a regression of d66d123.

**Symptom.** Inside a caller's `except OSError`, the error named the caller's file and cause.

**Cause.** The reader took any `__context__` of `BadZipFile` for a read error of zipfile.

**Fix.** It excludes the exception that was being handled before it opened the archive.

**Test.** `test_truncated_archive_is_not_reported_with_the_error_of_the_caller` in `tests/files/test_object_store_reads.py`.

**Cost.** None.
