# A replacement deleted a partition whose file had returned

**Found by** the author of the [second listing](bug-replacement-uses-an-old-listing.md), by reading.

**Symptom.** While `import logs --replace` ran, a removed file returned, and another import skipped it as known. The replacement then
deleted its partition, which the dataset has in both serial orders.

**Cause.** The client listed again only before deleting a partition that was newer than its listing.

**Fix.** It lists again before every deletion, and starts over if a changed file has the content or the missing name of a deleted
partition. That missed a file that returned renamed and compressed, so a changed file is also compared by its first row.
Partitions of f43e12c have no digest of that row. Comparing the first KiB was rejected, because a wide CSV header fills it.

**Test.** `test_replacement_keeps_a_returned_file_that_a_concurrent_import_skipped` in `tests/client/test_concurrent_changes.py`.

**Cost.** A replacement that deletes computes each fingerprint twice. It hashes only the changed files again,
and parses the first batch of each.
