# `ReadOptions(label_column=0)` crashed the parser

**Found by** an independent model tester of clients.

**Symptom.** The parser process exited, although columns may be given by position.

**Cause.** It decodes the options as strings.

**Fix.** `ReadOptions` converts positions to strings, and a single column to a sequence.

**Test.** `test_columns_may_be_integer_positions`.

**Cost.** None.
