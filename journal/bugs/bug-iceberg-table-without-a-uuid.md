# An Iceberg table without table-uuid was a new table in each import

**Found by** a model tester of file formats, as a lead. It reproduced in 0.4.0.

**Symptom.** A second import of the same snapshot was refused without `--replace`, and parsed every file again with it.

**Cause.** The field is optional in format version 1, and pyiceberg draws a random value for it.

**Fix.** The table's id is then derived from its stated location.

**Test.** `test_table_without_a_uuid_keeps_its_identity` in `tests/lake/test_iceberg_manifests.py`.

**Cost.** None.
