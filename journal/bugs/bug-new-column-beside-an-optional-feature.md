# A new column was taken for a renaming

**Found by** a model tester, on real processes. Release 0.4.0 does not have it.

**Symptom.** Each hour has a German file and a US one, and only the latter has the feature `state`. Once both gained `trace_id`, every import was refused.

**Cause.** Each file was compared only with the one before it, which belongs to the other market.

**Fix.** A column is no new name if another added file has it beside the lost ones.

**Test.** `test_new_column_of_all_markets_is_no_renaming`.

**Limit.** If only the market without the feature gains the column, it is the same input as a renaming, and `--ignore-columns` is needed.
