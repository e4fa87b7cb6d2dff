# One read error deleted the only copy of a blob

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** After one `EIO`, a SQLite cluster unlinked an intact pack. Any other error, such as `EBADMSG`, ended every
scrub pass while the replica still counted.

**Cause.** `EIO` removed the blob from the index, and a pack without indexed blobs was deleted.

**Fix.** A failed read is repeated. If that fails too, the copy leaves the index, so repair replaces it, but its file is
kept as a fallback. Each read of the blob, and a retry every 30 s, can index it again. The file is deleted only when the
blob is garbage, has been written again, or has all its replicas verified elsewhere. A pack whose headers could not be
read at a start is kept, and scanned again. For 120 s after a read error ([now without a limit](bug-read-error-makes-records-lost.md)), readers are told that the blob is unavailable,
not missing, so jobs wait. Every error except a lack of descriptors or memory is treated alike, and the scrub continues
with the next pack.

**Test.** `test_single_read_error_is_invisible`, `test_only_copy_survives_a_period_of_read_errors`,
`test_corrupt_copy_is_kept_until_it_is_garbage`, `test_scrub_continues_after_any_read_error`.

**Cost.** A pack with a permanently unreadable header is never deleted.
