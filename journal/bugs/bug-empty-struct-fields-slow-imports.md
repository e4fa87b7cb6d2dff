# Empty struct fields made every import quadratic

**Found by** a model tester, before the release. The fix of [columns without values](bug-empty-column-fixes-its-type.md) caused it.

**Symptom.** A file with 100,000 rows and a struct of 100 fields, 80 of them null, took 6 s to import instead of 0.6 s.

**Cause.** Each field without a type was searched for a value, and each search read the whole struct.

**Fix.** One scan records the result for all fields of the struct. The classification of floats uses it too; it had the same cost for empty fields in 0.4.0.

**Test.** `test_values_of_struct_fields_are_found_in_one_scan`.

**Cost.** While a field has had no value, each import reads its struct once more.
