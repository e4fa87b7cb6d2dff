# Open: some copies of stored rows are not recognized

**Found by** the authors of the [rule for grown files](bug-rows-count-twice.md) and its [later fixes](bug-rotations-and-copies-are-miscounted.md).

| A second partition is added for | Cause |
|---|---|
| A shorter copy that no import has seen, once the longer file is gone | A partition has one digest of all its rows, so a prefix can be compared only with a file |
| A recompressed copy of a partition of an earlier release, with hashing version 1 and the log transform, on a CPU with other logarithms | That partition has no digest of the untransformed rows |
| A compressed file that ended within a line, and has grown | The partition has a digest of the compressed bytes only. A fix has to hash the decompressed ones |
| A rotation by copy and truncation, if an import without `--replace` runs between the two | Two files with equal rows on one disk are distinct partitions |

**Rejected.** Equal first bytes are no proof, and would drop a file that was edited further on. A fix has to download the stored rows
and compare them with the file's, in the second case with a tolerance. It was not attempted.

**Tests.** `test_shorter_copy_of_a_removed_file_counts_once` and `test_copy_of_an_old_partition_is_skipped_on_a_cpu_with_other_logarithms`,
and the two tests before them in `tests/client/test_known_limits.py`, which are expected to fail.
