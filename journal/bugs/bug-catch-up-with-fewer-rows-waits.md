# A whole window of new files did not move the window after a long outage

**Found by** the model test of imports, with the seeds 70076 and 70093 of `EventLogs`.

**Symptom.** After a gap of 400 hours, new files filled every hour of the window, but the old rows stayed, because they were slightly more.

**Cause.** Since the long gap was lowered from 60 to 7 days, such a gap needed as many later rows as would expire. The rule counted rows where it meant a whole window.

**Open.** A fix let several files that fill all intervals of the window move it with half as many rows. A model tester then showed that 24 files of a backtest with a wrong month and 60% of the usual rows deleted all real rows.
Both are the same input, and this bug loses no row, so the fix was undone. The window follows with the next hours. Those two seeds fail again.

**Tests.** `test_catch_up_after_a_long_outage_may_have_fewer_rows` is expected to fail. `test_sparse_files_with_a_wrong_month_delete_nothing` fails with that fix.
