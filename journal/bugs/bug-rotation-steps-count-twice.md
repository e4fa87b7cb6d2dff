# Compressed and shorter copies of a rotated log counted twice

**Found by** an independent model tester of imports.

| A second partition was added for | Cause | Fix |
|---|---|---|
| `log.1.gz` next to `log.1` | Only `log` and `log.1` were related | Compressing a rotated name is a step of its rotation |
| A shorter `log.1` in a local import | A source had to have the stored name | A rotation of that name suffices |
| A shorter copy with a few long cells | The threshold was 128 labels and nonzeros | Two rows and 1,024 bytes suffice too |

**Rejected.** Relating every file to its compressed name: other files of one import are distinct, which `test_duplicate_rows.py` requires.

**Test.** `test_compressed_and_shorter_copies_count_once` in `tests/client/test_changed_logs.py`.

**Cost.** Such files are [compared with the stored rows](bug-unrecognized-copies-count-twice.md).
