# An identity partition value of a struct's field was read as null

**Found by** an independent model tester of file formats, in 0.4.0.

**Symptom.** With a partition on `geo.country` and data files without that field, two countries with click rates of 0.9 and 0.1 both got 0.5. A UUID column was null in the same way.

**Cause.** Only top-level columns other than UUIDs were looked up among the partition's sources.

**Fix.** The other identity values are passed by field id, and fill a field that the file lacks, also if it lacks the whole struct.

**Test.** `test_identity_value_fills_a_field_that_the_file_lacks` in `tests/lake/test_iceberg.py`.

**Cost.** The files of a table with such a partition are parsed once more, which repairs a stored mirror.
