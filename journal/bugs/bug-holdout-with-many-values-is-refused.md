# A holdout with over 1,024 values of an attribute was refused

**Found by** a model tester, before the release. The [omission of untrained columns](../feature-presence.md) caused it.

**Symptom.** `evaluate --dataset --where campaign=c0` was refused for a column that only other campaigns had, once a file had 1,100 campaigns.

**Cause.** The attribute's table was omitted, so the selected rows counted as having every column.

**Fix.** The table of one attribute has all its values, of which a file has at most 4,096. A model of such a `--where` now skips that column too.
Accepting every uncertain column was rejected, because the metrics would include colliding weights that serving skips.

**Test.** `test_attribute_with_many_values_excludes_a_feature`, which was expected to fail. The [limit of combinations](bug-untrained-column-gets-colliding-weights.md) remains.

**Cost.** A partition's record is larger if such an attribute's values differ in their columns. For 1e6 rows with Zipf-distributed values and 26 columns, 13 of them sparse,
`feature_presence` has 6.0 kB with 1,000 values, 6.9 kB with 2,000 and 14.6 kB with 4,096.
