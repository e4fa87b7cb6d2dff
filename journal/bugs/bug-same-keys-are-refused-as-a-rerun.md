# Tables of the same keys were refused as a rerun

**Found by** a model tester, in the [samples of rows](../reordered-rows.md#a-rerun-that-also-changes-rows). No release had them.

| Input | Result | Cause |
|---|---|---|
| Hourly files with one row per site and slot, 3% clicks and `--time-resolution 1d` | Every file after the day's first was refused | Rows store only their interval, so 94% were equal |
| Three such tables, of which `--replace` removes one, or two that 0.4.0 imported | Every job was refused | A row in two files counted as a copy, and one in three against it |
| A rerun that changes 15% of 4,000 labels | 2 of 16 were missed, although the stated limit was a fifth | Changed rows also displace samples |

**Fix.** The samples are removed. The stored rows of the next table equal those of a rerun that corrects a few labels, so no threshold separates them.
The refusal stopped pipelines that 0.4.0 runs correctly, whereas [the rerun](bug-reordered-rows-count-twice.md) counts twice there too.

**Options**, not built. Checking only imports leaves the first row. Exempting equal features leaves tables whose keys vary slightly.
Hashing the exact times into the samples would decide files with a time column, but the readers pass on only intervals.

**Tests.** `test_imports_and_jobs_accept_tables_of_the_same_keys_with_rare_clicks`. The tests of reruns with changed, late or missing rows are now the cases of the expected failure
`test_rerun_that_changes_some_rows_is_found`. `test_row_samples_do_not_depend_on_batches` and `test_independent_files_with_recurring_rows_are_unrelated` are deleted with the samples.
