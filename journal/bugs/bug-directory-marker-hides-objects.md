# A directory marker hid the objects of a prefix

**Found by** an independent model tester of imports.

**Symptom.** With an empty object `logs/day-1` next to `logs/day-1/part-0`, an import of that prefix exited with 0 without its rows, and
`--replace` deleted their partitions.

**Cause.** pyarrow reports the marker as a file, and an empty file is valid input.

**Fix.** An empty object that has children is a directory, and a listing omits it.

**Test.** `test_directory_marker_is_no_file` in `tests/cli/test_remote_input.py`.

**Cost.** One listing for each empty object that a command names.
