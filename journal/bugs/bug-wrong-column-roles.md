# Columns got the wrong role without a message

**Found by** independent model testers of scoring and imports.

**Symptom.** Identifiers of type `decimal(38, 9)` became one numeric feature (AUC 0.52 against 0.82).
Prices with `-` in most rows became one feature per price.

**Cause.** A decimal's scale decided its role, not its values. In text, the majority of rows decided.

**Fix.** Decimals are scanned for a fraction. A text column with a fraction and more distinct numbers
than distinct words is refused unless its role is stated. Punctuation is no word, so a fraction after
1,000 rows of `-` is refused too. Making such a column numeric was rejected, because
`--max-invalid-rows` would then skip most rows.

**Tests.** `test_decimal_column_is_numeric_only_with_a_fraction` and
`test_fractions_among_placeholders_are_refused` in `tests/formats/test_key_regressions.py`.

**Cost.** A decimal column with a scale is read once more, up to its first fraction.
