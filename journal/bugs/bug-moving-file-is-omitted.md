# A moving file was omitted by a listing or by scoring

**Found by** a model tester, as the stated limits of [repeated walks](../repeated-walks.md).

**Symptom.** A file that moved during both of the last two walks was omitted. `predict`, `evaluate` and `explain` read the new file under the name of a log that was rotated after the listing, and omitted the old rows with status 0.

**Cause.** Two walks that agree are no snapshot. Only imports compared a file with its listed state.

**Fix.** A listing ends with a walk during which no local directory has changed, which is a snapshot. Unlike the attempt that was [undone](bug-move-during-a-repeated-listing.md), it never requires one:
after five walks, the last acceptable one applies. Scoring checks each local file after reading it.

**Limit.** A file that moves during all five walks, each time into a directory that was already read, is still omitted. Directories offer no atomic read, and refusing instead would stop every import of a directory with a busy hidden file.

**Cost.** Two more `stat` calls for each directory and walk, and five walks instead of two while a directory changes continuously.

**Tests.** `test_file_that_consecutive_walks_miss_is_listed` and `test_scoring_refuses_a_log_that_is_rotated_after_its_listing`.
`test_new_files_new_rows_and_hidden_files_cause_no_further_walk` now asserts that they cause no refusal.
