# `--where` and `--group-by` split one value by its spellings

**Found by** a model tester.

**Symptom.** `hour=08` was `08` on files and `8` on their dataset. `mobile=true` missed the files that had 1, and `--group-by` gave four groups. Half of the rows were omitted, with exit status 0.

**Cause.** An attribute stores a cell as its file had it, and a condition guessed two spellings. A model dropped the types of the attributes that are no features.

**Fix.** Both options [compare keys](../selected-rows.md#values), which follow the column's type. A model keeps those types in `attribute_types`.

**Tests.** `tests/client/datasets/test_attribute_values.py`.

**Cost.** After the upgrade, each model with `--where` scans its dataset once more, and starts from its weights without the duals of filtered blocks.
