# serve dropped an object that was passed for a scalar column

**Found by** a model tester, before the release. The fix of [structs that change their type](bug-struct-changes-type.md) caused it.

**Symptom.** With the CSV columns `site` and `site.category`, `{"site": {"name": "x"}}` was scored as a row without a site. 0.4.0 refused it.

**Cause.** Any object for `site` was left to the column `site.category`.

**Fix.** Only an object that has one of the model's fields is, in Python and in Java.

**Test.** `test_object_for_a_scalar_column_is_refused`.
