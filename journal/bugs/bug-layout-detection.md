# Valid tables got the wrong header, delimiter or format

**Found by** independent model testers of clients and of imports.

**Symptom.** A header with many unnamed columns was taken for a title, so `--max-invalid-rows` trained on the wrong
label. Files were refused for a year as title, a semicolon in every quoted cell, a time that resembled a LIBSVM entry,
or a cell of 200 kB.

**Cause.** Titles were recognized by their cell count alone, delimiters were counted inside quotes, the pattern of a
LIBSVM label matched dates, and the `csv` module limits cells to 128 kB.

**Fix.** Of the leading rows, one that names an expected column is the header. Quoted cells do not count for a
delimiter. A LIBSVM label must be a number. The limit is raised.

**Test.** `test_layout_is_detected`.

**Cost.** `csv.field_size_limit` is raised for the whole process that reads a CSV file.
