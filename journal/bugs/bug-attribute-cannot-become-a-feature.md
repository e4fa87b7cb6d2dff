# An attribute could not become a numeric feature

**Found by** a model tester.

**Symptom.** Adding the attribute `floor` to `--feature-columns` was refused, because its stored type was `string`.

**Cause.** Attributes and features share `column_types`, in which no type could change, although no stored entry depends on that of an attribute.

**Fix.** When a column becomes a feature, the type of that import replaces the type of the attribute.

**Test.** `test_attribute_becomes_a_numeric_feature`.

**Cost.** `--where` and `--group-by` then compare all its values by the new type.
