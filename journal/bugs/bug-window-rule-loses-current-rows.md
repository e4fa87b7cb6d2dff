# The rule for gaps lost current rows, and refused quiet periods

**Found by** a model tester of the [rule](../window-moves.md). Release 0.4.0 had only the last one.

| Symptom | Cause |
|---|---|
| A daily file with a wrong year deleted a window of 48 hours, and correct files then counted as expired | Half a window of rows crossed a gap of any length |
| A file with 2,000 replayed rows lost its 200 current ones | They were stray within their file, and one interval after the newest |
| After a backfill, rows that were a year old had the full weight | The gap after the backfill was judged like one before a wrong file |
| A quiet day, or a night hour after an outage, was refused | One interval was exempt instead of one file's period, and the refusal also applied if nothing would expire |
| 480 rows in the next 80 hours expired 40,000 | The loss was weighed only at gaps |

**Fix.** See the [corrections](../window-moves.md#corrections), which also have the failed attempts and the costs.

**Tests.** Those of `tests/protocol/test_windows_of_event_time.py` from `test_full_file_with_a_wrong_date_moves_no_short_window` on.
