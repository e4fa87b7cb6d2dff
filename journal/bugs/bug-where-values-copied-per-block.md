# Every block reference copies the values of `--where`

**Found by** a model tester, on real processes.

**Symptom.** A job that lists 3,000 more values, which no row has, sends over three times the bytes.

**Cause.** Each `BlockReference` of a selection has its own `RowFilter`.

**Open.** `test_block_list_has_the_values_of_a_condition_at_most_once` in `tests/coordinator/jobs/test_known_selection_issues.py` is expected to fail.
It counts the copies in the stored block list, and passes with one block.
