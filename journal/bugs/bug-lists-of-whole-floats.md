# A list of ids became a numeric vector, or was refused, once it was stored as floats

**Found by** a model tester, at 8ed01b67.

**Symptom.** pandas converts a `list<int64>` with a null element to floats. A new dataset then multiplied each id by the weight of its position, without a warning.
A dataset that already had `list<integer>` refused such a file, and blamed an earlier one.

**Cause.** A list of floats was numeric by its declared type, whereas a scalar column is judged by its values.

**Fix.** Lists follow the rule of scalars: fractions make them numeric, a stored role holds, and otherwise whole floats are refused until the role is stated. Unlike a scalar flag, a list
of only 0 and 1 is refused too, because its two roles have different features. A new map of floats stays numeric, since pandas does not convert the values of maps.

**Tests.** `test_list_of_whole_floats_needs_a_role` and `test_stored_integers_accept_whole_floats`. The float list of `test_nested_cell_has_the_documented_features` gained a fraction.

**Cost.** A new dataset with vectors of counts needs `--numeric-columns`.
