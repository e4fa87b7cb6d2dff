# One part of concatenated .npz or Parquet files was imported

**Found by** an independent model tester of commands.

**Symptom.** Two parts of 500 rows, joined with `cat`, gave 500 rows and status 0.

**Cause.** Both formats are read from their end. zipfile skips leading bytes, and pyarrow applies the last footer to the
first part's bytes.

**Fix.** An archive must start at byte 0, end at the last byte, and have each member once. A Parquet file is searched
for a footer that another file follows, from its last column chunk to its end. That also covers a last part without
rows.

**Test.** `test_concatenated_parquet_files_are_refused`, `test_npz_file_with_unread_content_is_refused`.

**Second fix.** An independent model tester of the readers found that a line feed or padding between the parts hid the
boundary. Any valid footer before the end is now refused, whatever follows it, and the text `PAR1PAR1` in a cell no
longer is. A whole Parquet file in an uncompressed cell of the last column is refused too. The tests are
`test_separated_parquet_files_are_refused` and `test_parquet_signature_in_a_cell_is_valid`.

**Rejected.** Requiring that the row groups reach the footer: page indexes and Bloom filters lie between them.

**Cost.** The last column chunk and the footer of each Parquet file are read once more, which adds requests to an object
store.
