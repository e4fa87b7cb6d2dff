# serve lost the features of a map of structs if a key was the name of a field

**Found by** a model tester, at 8ed01b67.

**Symptom.** For `map<string, struct<clicks, spend>>` and a row with the key `spend`, `serve` and `predict_row` gave 0.05 instead of 0.90.

**Cause.** A map of structs and a struct of maps have the same column names and types, and both are objects in JSON. An object was taken for the struct if it had the field's name.

**Fix.** The specification stores `map_paths`, and an import refuses a change of them. A model of 0.4.0 lacks them. There the level with the names of the fields is the struct,
and an object that [fits both](bug-earlier-model-refuses-struct-with-map.md) is refused. Its dataset gains them with its next file.

**Rejected.** Deciding by the values alone: `{"spend": {"clicks": 1, "spend": 2}}` is valid in both types, with different features.

**Tests.** `test_map_key_may_be_the_name_of_a_field`, `test_map_of_structs_cannot_become_a_struct_of_maps` and `tests/client/test_equal_features.py`.

**Cost.** An optional field in the specification, only for such columns. Earlier readers skip it and behave as before.
