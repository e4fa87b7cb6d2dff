# A cell that starts with U+FEFF has two keys

**Found by** an independent model tester of clients and connectors, as a lead. f43e12c has it too.

**Symptom.** `predict_files` gave two equal rows 0.898 and 0.050. Their first cell started with U+FEFF. `predict_table` gave both 0.050.

**Cause.** pyarrow removes a byte order mark from the start of each buffer, and the reader passes one for each chunk of rows.

**Failed attempt.** Doubling that mark keeps it. But a file of rows with a byte order mark that was appended to a header, which is read correctly today,
was then refused, because its first label was no number.

**Open.** Removing the character from the start of every cell would change keys of stored models, so it needs a new hashing version. That was not tried.

**Tests.** `test_equal_cells_with_a_byte_order_mark_have_one_key` is expected to fail. `test_rows_with_a_byte_order_mark_can_be_appended_to_a_header` fails with the attempt.

**Closed** for new datasets by [hashing-version-4.md](../hashing-version-4.md). Earlier versions keep their keys.
