# A server on SQLite crashed at an ordinary restart

**Found by** an independent model tester of the storage fixes. No release had the trigger.

**Symptom.** 7 of 50 restarts of a server with 201 packs ended with `FileNotFoundError`.

**Cause.** `FileDisk.list_files` read the directory and then each file's size. Meanwhile another thread deleted the previous
disk id file. Any other deletion could race with a listing in the same way.

**Fix.** The listing omits a file that has vanished. That costs nothing.

**Test.** `test_listing_omits_a_file_that_is_deleted_concurrently`.
