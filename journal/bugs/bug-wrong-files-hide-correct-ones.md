# Several files with a wrong date move a window, and correct files then count as expired

**Open.** It remains of a [model tester's finding](bug-window-rule-loses-current-rows.md).

**Symptom.** 24 full hourly files are dated 30 days ahead, with `--window 48h`. The real rows are deleted, and later correct files add nothing, with status 0.
Release 0.4.0 refused such files if the gap exceeded 7 days and they had fewer rows than they would expire.

**Cause.** Without a clock, the files are the same input as logs that resume after an outage, and the correct file is the same as a backfill.

**Attempt.** The [corrections](../window-moves.md#corrections) need more rows after a single file or a gap of over 60 days. Requiring a whole window after every gap would
contradict `test_window_follows_logs_that_resume_without_a_refusal` and `test_catch_up_moves_the_window`.

**Test.** `test_correct_file_is_stored_after_half_a_window_with_a_wrong_month`, which is expected to fail.

**Later.** The long gap was lowered to 7 days, so what remains is as in 0.4.0. The test is now `test_correct_file_is_stored_after_half_a_window_with_a_wrong_date`.
