# A dataset of 0.2.0 counted a sparse Parquet file twice

**Found by** an independent model tester of the readers.

**Symptom.** The first import after the upgrade omitted `--weight-column`. It stored a known file again,
recorded that the dataset has no weights, and so made imports with the correct option fail.

**Cause.** Such a dataset stores no label, weight or vector column, and took any values from its next import.

**Fix.** The content digest of a partition covers its label and weight columns. While a dataset stores none, a
file is also hashed for the other choices among its numeric columns, and refused if a kept partition has one
of those digests and other rows. A new file with an unused numeric column needs `--weight-column` once if an
old partition has weights. Default columns are stored only when an old partition confirms them.

**Test.** The first four tests of `tests/migrations/test_unrecorded_options.py`.

**Cost.** Up to 64 more hashes of each file in the same read, until the columns are stored; that was not
timed. `SourceDescription` has the optional field `column_choice`.

**Second fix.** A new file was still read with `label` or `features` if `--label-column` or `--ignore-columns` was omitted.
If an unused column fits the range of the stored labels or the size of the stored vectors, an old file must confirm the
default: one in the import, or one that is still on the client's disk and gives the stored rows. Otherwise the import is refused until
the option is stated once. The tests are in `tests/migrations/test_undetected_option_changes.py`.

**Cost.** A correct import can need the option once. Until the columns are stored, unused columns are scanned, and up to three
old files are parsed in the client. `ColumnChoice` has two more optional fields.

**Limit.** Stated columns are trusted. With more than 8 numeric columns, a known file is compared with only the 64 choices
that are most similar to them.
`test_file_with_many_numeric_columns_does_not_count_twice` is expected to fail.

**Why the limit remains.** The stored digest hashes the column names before the content, so an exact test needs one hash of the whole file for each
choice: 10,000 for 100 columns. The stored row and nonzero counts cannot replace it, because different files of a fixed size and row length share them,
and would be refused. Hashing all choices only after such a match is possible for local files, and was not attempted.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
