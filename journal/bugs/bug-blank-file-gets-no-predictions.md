# A single column of only missing cells got no predictions

**Found by** an independent model tester of clients, as a suspicion.

**Symptom.** With a model of one headerless feature column, `predict --no-label` printed nothing for a file of blank lines, although it
scored the same lines next to one other row.

**Cause.** Format detection took every file of whitespace for an empty one.

**Fix.** Such a file is a table if rows of one cell without a header are expected. For other models it stays empty: it has no header, no
delimiter, and nothing that shows unlabeled LIBSVM rows.

**Test.** `tests/formats/test_blank_files.py`.

**Cost.** None.
