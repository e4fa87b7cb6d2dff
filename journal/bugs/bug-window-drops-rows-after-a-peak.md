# `--window` dropped current rows that followed a file's peak

**Found by** a model tester, on real processes. Release 0.4.0 does not have it.

**Symptom.** A campaign had 3,000 rows per hour for six hours, and then 20. After a compaction of its table into one file, `--replace --window 24h` omitted its 480 current rows, with status 0.

**Cause.** Intervals with under 1% of a file's usual rows counted as stray, and retained the file only with an eighth of a usual file's rows. That rule keeps devices' wrong clocks from retaining every file.

**Fix.** Wrong clocks also leave rows in the future, and a campaign's tail does not. A file stays if its stray rows have several intervals, and more of them are current than over a day after the newest interval.
An expired file is remembered with its last expired interval, so that a longer window reads it again.

**Tried.** With 8 current rows for each future one, a model tester still lost the tail beside 0.4% of wrong clocks. Without the condition on intervals, one row per file that was 47 h ahead doubled a window of 48 h.

**Rejected.** Requiring a tail without gaps would still lose a campaign that pauses.

**Tests.** `test_few_current_rows_stay_after_the_expired_peak_of_their_file` and `test_longer_window_reads_a_file_again_for_its_few_late_rows`.

**Cost.** Stray rows in two intervals of every file can still double the stored rows, as in 0.4.0: `test_two_stray_intervals_in_every_file_do_not_grow_the_window` is expected to fail. Lost rows were the greater harm.
A file whose last stray rows are inside the window stays until they expire. If it was deleted while they were still in the future, a fresh import has those rows and `--replace` does not.
