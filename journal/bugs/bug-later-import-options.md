# Later imports were refused unless they repeated their options

**Found by** independent model testers of imports and of scoring.

**Symptom.** Status 2 without the first import's `--index-base`, `--ignore-columns` or `--categorical-columns`.

**Cause.** Only a model supplied the index base. The specification did not tell a stated role from an inferred one.

**Fix.** It has `stated_roles`, which later files inherit. A fraction in a column that was only inferred to be
categorical is still refused.

**Test.** `test_later_import_needs_no_options`. `test_dataset_supplies_roles_and_options` expected a difference for a
stated role; `test_fraction_in_an_inferred_categorical_column_is_refused` now checks that for an inferred one.

**Cost.** An optional field in datasets and models. An older dataset learns the roles from its next import that states
them.
