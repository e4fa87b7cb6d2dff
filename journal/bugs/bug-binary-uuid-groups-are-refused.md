# `evaluate FILE --group-by` refused binary UUIDs

**Found by** a model tester.

**Symptom.** A column of UUIDs as 16 bytes, which Polars writes, was refused as invalid text, although its dataset had groups.

**Cause.** A column whose type the model does not store was decoded as UTF-8.

**Fix.** Such cells get the text that their group has in a dataset.

**Test.** `test_binary_uuids_of_a_column_without_a_type_are_groups`.

**Cost.** A binary column without a type is dictionary-encoded once more.
