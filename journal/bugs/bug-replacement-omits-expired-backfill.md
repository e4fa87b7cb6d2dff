# `--replace` omitted an expired backfill that a fresh import keeps

**Found by** a model tester.

**Symptom.** A directory has 12 current hours of 300 rows, and a day of the previous month with 500 rows per hour, which an import with `--window 24h` has found expired.
`--replace` left the 3,600 current rows. A fresh import had all 15,600, and a window that was a month old.

**Cause.** The fresh import did not cross the gap, since the same input results from a wrong clock. `--replace` did not read the files that the dataset remembers as expired.

**Fix.** Both now [use the current time](../window-moves.md#the-current-time), so live logs get the current window. A dataset also records that a file had expired before its import.
The next `--replace` then forgets the expired files and reads the listed ones, so it equals a fresh import on historical data too. There both keep all rows.

**Rejected.** Reading the expired files in every `--replace` parses the whole history each hour. A row count for each remembered file would avoid even the one reading, but enlarges the record that every import sends.
Crossing the gap in every fresh import discards the real rows if the later files are wrong.

**Test.** `test_replacement_equals_a_fresh_import_after_a_large_backfill` and `test_fresh_import_omits_a_backfill_before_rows_of_today`.

**Cost.** The first `--replace` after a plain import of an expired file parses all listed expired files. A pipeline that always or never passes `--replace` reads none again.
