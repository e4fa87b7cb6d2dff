# A headerless model scored a header, or refused a first row

**Found by** the model that fixed the readers.

**Symptom.** `predict --no-label` refused a first row such as `de,unknown`, whose words occur in no later row, above an
integer column. It scored the header `geo,site` if no column had numbers.

**Cause.** Only an integer column counted as evidence of a header, and the model was not consulted.

**Fix.** A line of unique words is a row if the model has weights for most of them, which collisions explain with a
probability below 1%. Otherwise it is also refused above text columns, if no later row is wholly unique and the estimated
probability of one is below 1%. That takes 9 repeating rows of two columns, or 99 of one.

**Tests.** `test_first_row_of_unique_words_is_scored_if_the_model_has_them` and
`test_header_above_text_columns_is_not_scored`; `test_first_row_with_new_categories_is_scored` is the control.

**Cost.** A first row whose categories are all new, in a file without another such row, needs `--no-header`.

**Undecidable.** `geo,site` above the one row `us,web` differs from the valid `fr,tv` above it only in the meaning of
its words. It is scored, because `--no-label` declares a file without a header. So is `0,1` above columns that have
these values, and a header in a file with other wholly unique lines. `docs/input.md` states the rule, and
`test_header_above_one_row_of_text_is_not_scored` is expected to fail.

Replaced by the rule of [scoring-without-weights.md](../scoring-without-weights.md). It also has the proof that the remaining inputs are undecidable.
