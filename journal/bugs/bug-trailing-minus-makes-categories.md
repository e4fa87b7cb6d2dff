# Numbers with a trailing minus sign became categories

**Found by** a model tester, at 8ed01b67.

**Symptom.** With 24 of 40 cells written like `1.528-`, the column was a `string` without a warning, so a new number had no effect on a prediction.

**Cause.** The pattern of decorated numbers had signs only in front, and three currency symbols.

**Fix.** Signs, the en dash and all common currency symbols may stand on either side, and `CR` or `DR` at the end. Such a column is numeric, and its first such cell is refused with its line.

**Rejected.** Any punctuation around a number would match JSON lists such as `[1,5]` and ranges such as `<0.5`, which are categories.

**Test.** `test_numbers_with_a_trailing_sign_or_a_currency_are_no_categories`.
