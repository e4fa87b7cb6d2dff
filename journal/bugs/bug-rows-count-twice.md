# A file's rows were stored twice, or under another file's identity

**Found by** independent model testers of imports and of commands. The dependence on the CPU was recorded as a limit.

| Symptom | Cause | Fix |
|---|---|---|
| A log that grew between two imports had its first rows in two partitions | Only digests of whole files were compared | The parser also hashes the first rows, for each stored partition with the file's path and origin. A match is deleted in the same commit |
| Copies that two workers compressed separately counted twice | Copies were recognized by their bytes | Files on different workers are copies if they have equal rows, and equal names apart from a compression suffix |
| With hashing version 1 and the log transform, another CPU added a recompressed copy | The last bits of `np.log1p` enter the digest of the rows | Those partitions also have a digest of the untransformed rows |
| An object that was overwritten during its import was stored under its former identity | Its fingerprint has only the size and whole seconds | Its ETag is read before hashing, and compared after parsing |

A path also matches with a suffix, as log rotation appends one. If a file ended within a line, its last row may change, so its bytes are
compared instead. A partition remembers its last 32 predecessors, so that a copy that lags on another worker is not added again. A name
that is reused for other rows adds a partition, as before.

**Rejected.** The portable logarithm for version 1: stored partitions would no longer match their copies on the CPU that imported them.

**Limits.** See the [later fixes](bug-rotations-and-copies-are-miscounted.md) and [what remains](bug-unrecognized-copies-count-twice.md).

**Tests.** `tests/client/test_grown_files.py`, `test_separately_compressed_copies_count_once` in `tests/client/test_worker_listings.py`,
`test_copy_is_skipped_on_a_cpu_with_other_logarithms` in `tests/client/datasets/test_duplicate_rows.py`, and
`test_object_overwritten_within_one_second_is_refused` in `tests/cli/test_remote_input.py`.

**Cost.** A file with a stored partition's name has its first rows hashed twice, and is not prefetched. Version 1 with the log transform
parses each file twice. An object takes up to four more requests, and a local text file two short reads. Partitions have three new fields.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
