# The rule for future dates stops the window of a simulation

**Found by** a model tester, on real processes. Release 0.4.0 has neither case.

**Symptom.** Both need logs whose times are ahead of the importing machine's clock.

1. Days 0 and 2 are imported, and then days 1, 3 and 4. `--window 24h` keeps 28,800 rows instead of 7,200, and `--half-life 6h` certifies a primal of 0.608 instead of 0.527, with status 0.
2. One file with 20 rows of today moves the window back, and nothing expires afterwards. After a backfill of last month, the next correct file is refused.

**Cause.** `_advance_future_interval` keeps `future_interval` after a gap has closed, because files with a wrong date keep it when live logs reach them.
`_find_future_interval` lets any current file end a window in the future, which is how a dataset recovers from a wrong first import.

**Open.** Each case is the same input as one that [the rule](../window-moves.md#the-current-time) is meant for, and no fix has been tried. The rule stays, because without it files with a future date delete the rows of live logs.
Untried: requiring as many current rows as a gap needs before the window moves back, and dropping `future_interval` if files close the gap long before the clock does.

**Tests.** `test_simulation_continues_once_its_gap_is_closed` and `test_small_current_file_does_not_move_a_simulation_back` are expected to fail.
