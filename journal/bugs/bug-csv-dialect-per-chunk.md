# The CSV dialect depended on the chunk

**Found by** independent model testers of imports and commands. [table-input.md](../table-input.md) had
recorded the case of `\\`.

**Symptom.** A Spark cell with `\\` had one key if its chunk had a `\"`, and another if not. A valid
RFC 4180 cell with `\""` and a line break became two rows at a chunk boundary. A last row with `\"` and
no line ending could be misread.

**Cause.** Each chunk, and the sample for column roles, took the dialect with the longer valid prefix.
An incomplete last row counted as invalid.

**Fix.** `Quoting` decides once per file, from 3 MiB that start at the first row with an escaped quote,
and ignores a truncated row. A cell of one line that is well-formed only in the other dialect is read
in that one, as concatenated parts need. A file whose only escapes are `\\` fits both dialects, so
hashing version 3 reduces each run of backslashes to one. Version 2 keeps the keys that it was trained
with, and so that ambiguity.

**Rejected.** Storing the dialect with the model: Spark may write the training files, and pandas the
files to score.

**Tests.** `tests/formats/test_key_properties.py`, and the tests of dialects and escapes in
`test_key_regressions.py`.

**Cost.** A file with `\"` is read once more, up to 6 MiB past the first one. In version 2, a cell with
`\"` that was misread, as after a malformed row, now has the key of its true text.
