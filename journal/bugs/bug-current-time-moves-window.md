# The current time moved the windows of a backtest and of a simulation

**Found by** a model tester, in the [rules for the current time](../window-moves.md#the-current-time). No release had them.

| Input | Result | Cause |
|---|---|---|
| 48 old hours, and one file of 300 rows with today's times in two intervals, with `--replace` | All 14,400 rows were deleted, with status 0 | Two current intervals made everything before their gap a backfill |
| Hourly logs that run ahead of the clock, without the hour 3 h from now | Once they passed 14 h from now, the window returned to the gap and stayed | Any gap after the current time marked the later rows as wrong |

**Fix.** The first rule is removed, because an export with its own time is the same input as live logs after a backfill. The rereading of expired files by `--replace` went with it, as it would now move a correct window back.
So [that bug](bug-replacement-omits-expired-backfill.md), which loses no rows, is open again. The second rule needs a gap of over 14 h that includes the time 14 h from now.

**Tests.** `test_file_with_the_current_time_does_not_expire_a_backtest` and `test_missing_hour_does_not_stop_logs_that_run_ahead_of_the_clock`.
`test_fresh_import_omits_a_backfill_before_rows_of_today` is deleted with its rule.

**Cost.** The row counts alone decide about wrong times that start within 14 h of the clock, or after a gap of up to 14 h. A longer gap of a simulation still [holds its window](bug-current-time-stops-a-simulation.md), until the clock has passed its last row.
