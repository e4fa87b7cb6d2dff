# `--replace` omits an expired backfill that a fresh import keeps

**Open. Found by** a model tester.

**Symptom.** A directory has 12 current hours of 300 rows, and a day of the previous month with 500 rows per hour, which an import with `--window 24h` has found expired.
`--replace` leaves the 3,600 current rows. A fresh import has all 15,600, and a window that is a month old.

**Cause.** The fresh import does not cross the gap, since the same input results from a wrong clock. `--replace` does not read the files that the dataset remembers as expired.

**Options**, compared by calculation and not built:

- Reading those files again makes both equal, but moves a correct window back by a month, and parses the history in every import.
- Crossing the gap in a fresh import discards the real rows if the later files are wrong.

**Failed attempt.** Both were then built, with the current time as the evidence for crossing the gap. That [deleted the rows of a backtest](bug-current-time-moves-window.md), and was undone.

**Test.** `test_replacement_equals_a_fresh_import_after_a_large_backfill`, which is expected to fail.
