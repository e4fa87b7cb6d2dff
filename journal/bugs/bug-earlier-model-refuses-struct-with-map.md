# After the upgrade, a model of 0.4.0 refused every row of a struct with a map

**Found by** a model tester, before the release. The fix of [map keys that equal a field's name](bug-map-key-equals-field-name.md) caused it.

**Symptom.** For `site{id, publisher{id}, ext: map}`, `serve`, `predict_row`, pandas frames and Java refused all rows, which 0.4.0 scored correctly.

**Cause.** Without `map_paths`, an object was ambiguous if any object within it had a field's name as a key, although `site.id: string` shows that `site` is no map.

**Fix.** `infer_struct_depth` considers only the levels that can be the struct: those within the maps that the types of all its fields share, and with no scalar above them.
If several have field names, one without unknown keys prevails over those with some. With `--feature-columns`, only an object without any field counts against its level.

**Limit.** `{"spend": {"spend": 1}}` is still refused if all fields of the struct are maps. 0.4.0 scored it correctly for a struct of maps and wrongly for a map of structs,
and the model does not show which it has. The wrong answer was the worse bug.

**Test.** `test_model_without_map_paths_scores_unambiguous_rows`, also in Java.

**Measured.** Both versions scored 3,600 rows of the seeded test's tables, with models without `map_paths`. Three of its five map keys are field names.

| 8ed01b67 | Now correct | Now refused | Now wrong |
|---|---|---|---|
| Correct | 2,472 | 156 | 0 |
| Wrong | 135 | 261 | 0 |
| Refused | 186 | 390 | 0 |

Some of the 156 have no value in that column, or could be decided by the types of their scalars.
