# Every block reference copied the values of `--where`

**Found by** a model tester, on real processes.

**Symptom.** A job that listed 3,000 more values, which no row had, sent over three times the bytes.

**Cause.** Each `BlockReference` of a selection had its own `RowFilter`, in the block list and in every request with that block.

**Fix.** The conditions are one blob, a `ConditionList`, and a reference has its digest. Workers cache it like a dictionary, and it is retained, repaired and
backed up with the block list. Such a list has record version 4. References of release 0.4.0 keep their inline conditions and their keys.

**Rejected.** One copy in each block list does not shorten the requests. Keeping only the values that a block has helps only if most are absent.

**Cost.** One more read per worker and selection. The scan that selects the rows still sends the values with each call, once per partition and holder.

**Test.** `test_block_list_has_the_values_of_a_condition_at_most_once` in `tests/coordinator/jobs/test_selection_submissions.py`.
