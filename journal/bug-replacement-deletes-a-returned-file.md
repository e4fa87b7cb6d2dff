# A replacement deleted a partition whose file had returned

**Found by** the author of the [second listing](bug-replacement-uses-an-old-listing.md), by reading.

**Symptom.** While `import logs --replace` ran, a removed file returned, and another import skipped it as known. The replacement then
deleted its partition, which the dataset has in both serial orders.

**Cause.** The client listed again only before deleting a partition that was newer than its listing.

**Fix.** It lists again before every deletion, and starts over if a changed file has the content or the missing name of a deleted
partition. A file that returns with both another name and other bytes is not recognized:
`test_replacement_keeps_a_file_that_returns_compressed_under_another_name` is expected to fail.

**Test.** `test_replacement_keeps_a_returned_file_that_a_concurrent_import_skipped` in `tests/client/test_concurrent_changes.py`.

**Cost.** A replacement that deletes computes each fingerprint twice. It hashes only the changed files again.
