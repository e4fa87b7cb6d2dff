# A model forgot the type of a column that it omits

**Found by** a model tester, before the release. The [omission of untrained columns](../feature-presence.md) caused it.

**Symptom.** After one hour without values, `train FILE --warm-start` inferred `zip` as an integer and then refused `01067`. Repeating that hour's `--job-id` was refused.
`evaluate FILE --where version=17` also selected `17.0`.

**Cause.** `select_features` deleted the type. A warm start on files has no other record of it, and the name of the job's temporary dataset hashes it.

**Fix.** A model keeps the omitted types, map paths and crosses in `untrained_features`, which scorers ignore. A warm start reads and validates files with `restore_features`, and conditions and groups use those types too.

**Tests.** `test_warm_start_on_files_keeps_the_type_of_an_empty_column`, `test_warm_start_keeps_the_role_of_an_empty_column` and `test_feature_that_a_model_omits_keeps_its_type`.

**Cost.** One optional field of a model's specification.
