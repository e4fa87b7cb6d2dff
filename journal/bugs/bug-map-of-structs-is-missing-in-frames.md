# A map of structs was silently missing in frames that were built from rows

**Found by** a model tester. 8ed01b67 has it.

**Symptom.** With `--feature-columns` and `history: map<string, struct<spend>>`, `predict_table` of a Polars frame differed from `predict_row` by 0.5, and `import_table` stored
the rows without the feature. A dataset of 0.4.0 also lost it from pandas frames.

**Cause.** Polars and Arrow infer a struct from dicts, so the frame had `history.sports.spend`, of which `history.spend` is no parent. For Python objects, only `map_paths` chose a map.

**Fix.** `TableNesting.refuse_changed_maps` refuses a struct with such a field where the stored column has a map. Without `map_paths`, objects are told apart as in scoring.

**Rejected.** Converting the struct to a map: its null fields cannot be told from absent keys, their names have lost their letter case once flattened, and a plain map is refused too.

**Test.** `test_map_of_structs_in_a_frame_is_not_missing`.
