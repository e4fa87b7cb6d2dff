# Read errors made intact records lost, and a deletion then erased the finished jobs

**Found by** an independent model tester of the cluster.

**Symptom.** After 2 s of `EIO` during a SQLite server's start, `dataset list` advised to delete an intact dataset, and deleting another
dataset removed the job archive. After 160 s of errors without a restart, it removed the round histories.

**Cause.** A read raised `MissingBlobError` if a pack's scan had failed, or if the error was over 120 s old.
[The earlier fix](bug-read-error-makes-weights-lost.md) covered only weights.

**Fix.** `HedgedRead`, the only source of that error, asks the servers to include the blobs that a read error of any age may hide.
Those are unavailable, and the message names the server.

**Test.** `test_deletion_keeps_a_job_archive_with_read_errors`. `test_only_copy_survives_a_period_of_read_errors` required the wrong
`MissingBlobError` after 200 s, and now requires `UnavailableError`.

**Cost.** Availability: a permanent read error of a last copy blocks what needs that blob, such as jobs, listings and garbage collection,
until the disk is replaced or copied (docs/storage.md). While any server has a pack with an unreadable header, no read reports a blob as missing.
