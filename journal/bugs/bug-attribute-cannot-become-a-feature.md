# An attribute cannot become a numeric feature (open)

**Found by** a model tester.

**Symptom.** Adding the attribute `floor` to `--feature-columns` was refused, because its stored type was `string`.

**Cause.** Attributes and features share `column_types`, in which no type could change.

**Failed attempt.** The import that made the column a feature replaced its type. A model tester showed that conditions and groups depend on that type:
after one file with only `17.1` and `16.4`, `--where version=17.10` also selected the stored rows with `17.1`, and files with `17.1.2` were refused. That is worse than the refusal, so the attempt was undone.

**Tests.** `test_new_feature_keeps_the_type_of_its_attribute`, and the expected failure `test_attribute_becomes_a_numeric_feature`.
