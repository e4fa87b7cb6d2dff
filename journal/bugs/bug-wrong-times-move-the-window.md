# Wrong times deleted or decayed all real rows

**Found by** model testers of the clients.

**Symptoms**, all with status 0 but the last:

- 20 rows dated 3 days ahead, or a daily file dated 30 days ahead, deleted 24,000 rows.
- Without a window, such a file decayed the real rows to nothing, and the model certified.
- `--replace` with earlier files left 1 of 6,000 rows, because that one lay in the stored window.
- One future row in each file kept every partition, and imports were finally refused.

**Cause.** The newest interval needed only 1% of the largest one's rows, and guards measured the length of one gap. Stray rows added up across files. `--replace` counted from the stored window's start.

**Fix.** [One rule](../window-moves.md) compares what a move discards with the rows that cause it. That entry has the failed attempts and the costs.

**Tests.** `tests/protocol/test_windows_of_event_time.py`, `test_file_with_a_wrong_day_does_not_decay_the_other_rows`, and `tests/ingest/event_log_model.py`.
