# The rule for future dates stops the window of a simulation

**Found by** a model tester, on real processes. Release 0.4.0 has neither case.

**Symptom.** Both need logs whose times are ahead of the importing machine's clock.

1. Days 0 and 2 are imported, and then days 1, 3 and 4. `--window 24h` keeps 28,800 rows instead of 7,200, and `--half-life 6h` certifies a primal of 0.608 instead of 0.527, with status 0.
2. One file with 20 rows of today moves the window back, and nothing expires afterwards. After a backfill of last month, the next correct file is refused.

**Cause.** `_advance_future_interval` keeps `future_interval` after a gap has closed, because files with a wrong date keep it when live logs reach them.
`_find_future_interval` lets any current file end a window in the future, which is how a dataset recovers from a wrong first import.

**Fix of case 1.** Live logs close a gap with times up to 14 h ahead of the clock, and a simulation with later ones. An import that adds such later rows inside the gap now drops the stored `future_interval`
if no gap remains. The first fix dropped it in any case, and a model tester showed that one small file 15 h ahead then deleted 100 hours of real rows.
The second allowed remaining gaps of 14 h, which one such file still bridged. The third accepted a daily file with 2% of the usual rows, so an eighth is now required.
With `--time-resolution 1d`, the day that fills the gap can start before that time, like a live one, and the window still stops.

**Cost.** If a second wrong clock fills the whole gap with that many rows ahead of the live logs, the window moves as for a simulation.

**Case 2 is open.** It is the same input as a wrong first import that correct files follow, for which [the rule](../window-moves.md#the-current-time) is meant. Requiring more current rows, or rows of today,
would let the first correct files of a quiet night or of a backlog expire. The present rule keeps too many rows instead, which is the smaller harm.

**Tests.** `test_simulation_continues_once_its_gap_is_closed` and `test_second_wrong_clock_inside_the_gap_moves_no_window`. `test_small_current_file_does_not_move_a_simulation_back` is expected to fail.
