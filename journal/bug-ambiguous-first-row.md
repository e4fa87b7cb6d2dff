# Open: the first row of a file for a headerless model can be ambiguous

**Found by** the model that fixed the readers.

**Symptom.** `predict --no-label` refuses a first row such as `de,unknown`, whose words occur in no later row,
above an integer column. It scores the header `geo,site` if no column has numbers. The headers `0,1` and
`0,1,2` are scored above integer columns that they fit.

**Cause.** The bytes do not tell a header from a row, and a hashed model has no list of categories.

**Attempts.** Comparing cells with their columns decides the other cases. Refusing every first row of unique
words would reject correct files of identifiers.

**Workaround.** Remove the header, and pass `--no-header`.

**Test.** `test_first_row_of_unique_words_is_scored` and `test_header_above_text_columns_is_not_scored` are
expected to fail.
