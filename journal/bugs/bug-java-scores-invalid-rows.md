# The Java example scored cells of a conflicting type

**Found by** a model tester, and a known issue at 8ed01b67.

**Symptom.** A fraction in a `string` column, a list in a scalar one or a scalar in place of a struct got a prediction, where Python refuses the row.

**Cause.** The example hashed a cell by its Java class, and left the column's type to the caller.

**Fix.** `FeatureHasher` applies the table of accepted cells and the limits. `RowFlattener` follows the column's type through a row, with the rule for absent keys.
A JSON number with a fraction or an exponent is a double, as in Python.

**Test.** `test_java_scores_and_refuses_the_same_rows` changes one cell or key in about 4,800 random rows. It found that Python takes `[]` for an empty map, which Java now does too.
