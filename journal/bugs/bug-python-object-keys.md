# `predict_table` hashed the wrong text of Python objects

**Found by** an independent model tester of the readers.

**Symptom.** A member of an `(int, Enum)` class had the key of its name. For `DataFrame.to_dict()`, the row
indices were scored.

**Cause.** `str()` was called on subclasses of numbers, and `list()` on any column.

**Fix.** Such cells are converted to their values. A mapping, set, string or bytes object in place of a column
is refused.

**Test.** `test_enumeration_member_has_the_key_of_its_value`,
`test_column_that_is_no_sequence_of_cells_is_refused`.

**Cost.** Two more type checks for each Python cell that is not text.
