# Models of hashing version 1 scored other spellings as unknown categories

**Found by** the project; see [table-input.md](../table-input.md).

**Symptom.** A model of 0.1.0 that was trained on `True` scored a boolean column with the key `true`
(AUC 0.50 against 0.89). Timestamps differed by unit and zone.

**Cause.** Version 1 hashes a cell as its format spells it, and stores no spelling.

**Fix.** `migrations/hashing/legacy_keys.py` refuses a boolean or timestamp whose key has weight 0 if another common
spelling has weights that collisions hardly explain. It serves `predict_row`, `predict_table` and the
scoring and evaluation of files. No key changes.

**Rejected.** Refusing all typed columns would stop the right predictions of models that were trained
on Parquet. Substituting the other spelling would guess.

**Second fix.** A typed cell has no spelling that its caller chose, so it is also refused where the weights cannot
tell: a boolean if another spelling has as many weights, and a timestamp if most weights are nonzero. Models that were
trained on Parquet can be refused too; the remedies are text, and `--hashing-version 1` for files. Timestamps are also
looked up in the cell's own zone, and the probability of collisions is exact instead of a bound.

**Third fix, for both versions.** One weight at another spelling of a timestamp is either that timestamp or a collision. The second fix scored it;
now a typed cell is refused. One comparison replaces the three searches for booleans, timestamps and version 2: the count of weights in the given
spelling against each other one. Typed cells lose a tie, because their remedy is to pass text. Text has no such remedy, so it is refused only beyond
collisions. With 1% of nonzero weights, about a third of the new typed timestamps at whole minutes are refused (an estimate from 42 spellings).

**What no rule can do.** Let `s` and `t` be two spellings of one value in column `a`, and `a=t` have the index of another category `b=u`. Train model A on
rows with `s` and `u`. Train model B on the same rows with `t` in place of `u`. The feature matrices are equal, so the two model files are.
A row with `t` is a row of B's training, which must be scored with the key of `t`, and for A the trained key is that of `s`. Scoring sees the same
input in both cases, so it either refuses B's own training file or scores A's row with another key. The argument holds for text and for typed cells, and in a model
whose weights are nearly all nonzero it holds for nearly every value. For `NaN` it needs no collision: training may have had both `NaN` and empty cells, so a
sound rule would refuse every missing cell. Training files keep being scored, and the manual defines each spelling as its own category, as 0.1.0 did.

**Also rejected.** Refusing every typed cell, or every cell with several spellings, needs no weights and is the only sound rule, but it refuses training files, and
`predict_row` has no option. Deleting the check of text would turn today's refusal of `True` for `true` into an AUC of 0.5. A first draft refused every tie,
and so the Parquet training files of dense models of version 2.

**Not checked.** Columns that occur only in crosses, and imports into a dataset of these versions, where another spelling becomes another feature.

**Tests.** `test_version_1_*`, `test_typed_*` and `test_version_2_*` in `tests/formats/test_key_regressions.py`.
