# A struct column that changed its type broke serve

**Found by** a model tester, at 8ed01b67.

**Symptom.** With `--feature-columns`, one file had the struct `context` as an all-null string column, or as JSON text. Every command succeeded, and
then `serve` refused all rows, for all later models. After a change to a map, `serve` differed from `predict` by up to 0.85.

**Cause.** The dataset stored both `context` and `context.os`. A file had one of them, but a JSON object matched both.

**Fix.** A column without values stands for the struct's fields, whatever its type. `require_same_nesting` refuses a column with values that is a struct on only one
side: between a file and its dataset or model, a table and its model, the files of one import, and the datasets of a job. An import may
[replace a stored scalar](bug-stored-placeholder-refuses-struct.md), and [a dot alone is no struct](bug-dotted-column-is-taken-for-struct.md).

Models that already have both forms are served like their files: an object is the struct, and any other cell is the column. If that column is a map, an object is ambiguous and is refused.

**Failed attempt.** The check in `merge_specifications` alone missed the files of one import, which by then all have the union of the types.

**Tests.** `test_change_between_a_struct_and_another_type_is_refused` and `test_dataset_that_stored_both_types_is_served_like_its_files`.
