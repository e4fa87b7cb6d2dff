# A file with `site` and without `site.category` was refused as a changed struct

**Found by** a model tester, before the release. The fix of [structs that change their type](bug-struct-changes-type.md) caused it.

**Symptom.** With `--feature-columns user,site.category`, a CSV file that lacked the optional column stopped the hourly import and `predict`, because it had the unlisted `site`. So did the reverse.

**Cause.** Any dot in a name counted as a struct, also for columns that are no features.

**Fix.** `list_comparable_columns` counts an unused column only if the table has it in a struct, or if it has lists, maps or JSON objects.
A row has no schema, so an import that sees both columns stores `site` as ignored.

**Rejected.** Accepting any scalar for an unknown parent in a row: `{"device": "ios"}` for a real struct would be silently missing.

**Limit.** A model of 0.4.0 refuses such a row, as it did in that release.

**Tests.** `test_dot_in_a_name_shows_no_struct` and `test_unlisted_nested_column_cannot_replace_a_struct`.
