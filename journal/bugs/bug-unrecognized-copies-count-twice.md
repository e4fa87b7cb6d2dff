# Some copies of stored rows counted twice

**Found by** the authors of the [rule for grown files](bug-rows-count-twice.md) and its [later fixes](bug-rotations-and-copies-are-miscounted.md).
The seeded model of this fix found the last case.

| A second partition was added for | Cause |
|---|---|
| A shorter copy that no import had seen, once the longer file was gone | A partition has one digest of all its rows, so a prefix could be compared only with a file |
| A recompressed copy of a partition of release 0.2.0, with hashing version 1 and the log transform, on a CPU with other logarithms | That partition has no digest of the untransformed rows |
| A compressed file that ended within a line, and had grown | The partition has a digest of the compressed bytes only |
| A rotation by copy and truncation, with an import between the two. A mirror's partly grown `log` next to the complete `log.1` | Two files on one disk were always distinct |
| A log that outgrew its rotated copy, which was then removed | Names were related in one direction |

**Fix.** Where no digest can decide, the client reads the blocks of both partitions and compares their rows (`ingest/stored_rows.py`).
It allows 16 units in the last place for logarithms of hashing version 1. The last row of a file that may end within a line may lack
cells, and differ in one. A digest of each partition's first row excludes unrelated files without a download. Two existing files are
still compared by their parser, so that a lagging mirror sends no rows to the client.

`log` and its name with a rotation's index or date are copies on one disk too, if they share their first 1,024 bytes and one starts
with all rows of the other.

**Rejected.** Equal first bytes alone would drop a file that was edited further on. Merging the two partitions after the truncation
would leave the rows doubled for one training.

**Limit.** Less than about 1 KiB of equal rows is no proof of a copy, because logs with few distinct rows start alike. Such a file is new,
since skipping it could drop rows. `test_rotated_copy_of_a_few_rows_counts_once` is expected to fail.

**Tests.** `tests/client/test_stored_copies.py`, `test_mirrored_log_counts_once` in `test_grown_files.py`, and `MirrorModel` in
`test_random_growth.py`.

**Cost.** A partition has two more fields. A comparison downloads the common rows twice and loads Numba in the client. A reused name
costs two blocks while its last partition is from an earlier release. Each import parses a shorter copy again while it exists.
Describing an object in a store takes one more read.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
