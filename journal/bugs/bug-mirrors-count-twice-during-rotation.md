# Mirrored logs counted twice during a rotation or after a lag

**Found by** an independent model tester of the dataset fixes.

| Rows counted twice if | Cause | Fix |
|---|---|---|
| A mirror had not received a rotation | Copies with equal rows needed equal names | Rotation names count too |
| A mirror had the grown `log.1` next to the old `log` | Files on one disk were always distinct | A worker on which `log.1` has replaced `log` proves the rotation |
| A skipped lagging copy outlived the longer file | Predecessors of a stored partition were not committed | The commit updates that partition |
| A copy under 1 KiB caught up | A known file was never compared | It is compared when it appears on another worker |
| The lagging copy was rotated first | Names were related in one direction | Both directions, for equal first bytes |
| `web-01.svm` gained a date, or `web.svm` a timestamp | The pattern removed all numbers, and lacked `T` | Each run of trailing numbers is tried |

**Tests.** `test_mirrored_log_counts_once` and `test_rotation_may_change_a_suffix` in `tests/client/test_grown_files.py`.

**Cost.** A file is parsed once more when a short copy catches up. [Other copies](bug-unrecognized-copies-count-twice.md) needed a later fix.
