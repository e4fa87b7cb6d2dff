# A placeholder that 0.4.0 had stored as a string refused the later struct

**Found by** a model tester, before the release. The fix of [structs that change their type](bug-struct-changes-type.md) caused it.

**Symptom.** With `--feature-columns`, the import of the struct was refused because the column "has values of another type". It had never had a value.

**Cause.** 0.4.0 stored the declared type of an empty column, and nothing tells that from a type of values.

**Fix.** That part of the refusal is undone: an import may replace a stored scalar by a struct. It no longer breaks serving, because a model with both forms is served like its files.
A model that has only the scalar still refuses the struct. A stored list or map, the reverse change and a change within one import stay refused.

**Tests.** `test_stored_scalar_type_accepts_a_later_struct`. `test_change_between_a_struct_and_another_type_is_refused` no longer expects that one refusal.
