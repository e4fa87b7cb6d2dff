# Several files with a wrong date move a window, and correct files then count as expired

**Fixed for dates in the future, and open for those in the past.** It remained of a [model tester's finding](bug-window-rule-loses-current-rows.md).

**Symptom.** 24 full hourly files are dated 5 days ahead, with `--window 48h`. The real rows are deleted, and later correct files add nothing, with status 0.

**Cause.** Without a clock, the files are the same input as logs that resume after an outage, and the correct file is the same as a backfill.

**Failed attempt.** The [corrections](../window-moves.md#corrections) need more rows after a single file or a gap of over 7 days. Any such threshold has a larger set of wrong files that passes it.

**Fix.** The real rows of a live pipeline end near the current time, so a later date is in the future. The window [never crosses such a gap](../window-moves.md#the-current-time).

**Tests.** Those of `tests/protocol/test_windows_of_event_time.py` from `test_files_in_the_future_never_move_the_window` on, and `test_files_in_the_future_neither_delete_nor_hide_current_rows`.

**Open.** If the wrong dates have passed, as in a backtest, no rule can be right. Hours 0 to 47, then 168 to 191, then 72 are also an outage, a catch-up and a backfill, after which the window must start at 144.
`test_correct_file_is_stored_after_half_a_window_with_a_wrong_date` is expected to fail. Importing the correct files with `--replace` restores the window.
