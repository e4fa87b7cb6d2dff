# Headerless rows were split at another delimiter than in training

**Found by** an independent model tester of clients. Release 0.2.0 has it too.

**Symptom.** `predict --no-label` split a CSV file at the semicolons of its user agents, and printed the intercept's prediction for
every row with status 0. With other cell counts, it refused the valid file.

**Cause.** Models stored no delimiter, and the detection preferred the semicolon whenever both split the rows consistently.

**Fix.** A specification stores a stated delimiter, and that of a headerless file. It is one more candidate of the detection. Among equally
consistent candidates for headerless rows, these decide in order: the column count, numbers in the label and numeric columns, the tab,
categories that have weights, and the stored delimiter. All but the last also apply to older models.

**Rejected.** Always applying the stored delimiter would stop a model of CSV files from scoring TSV files.

**Limit.** If both splits have the right column count and no number or weight decides, a model of an earlier release still prefers the semicolon.
A model of semicolon files can have the same bytes, and a refusal would stop its correct scoring.
`test_model_without_a_stored_delimiter_does_not_split_cells_at_semicolons` is expected to fail.

**Test.** `tests/formats/test_stored_delimiters.py`.

**Cost.** One optional field, which is not part of a partition's identity. A tie splits 50 rows twice more.

The limit is closed by [scoring-without-weights.md](../scoring-without-weights.md): a tie is refused.
