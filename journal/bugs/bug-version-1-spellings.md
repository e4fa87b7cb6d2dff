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

**Open.** One weight at another spelling of a timestamp is either that timestamp or a collision, and both can give the same
model file. With 1% of nonzero weights, refusing it would stop about a third of all new timestamps at whole minutes. Text in a
model with mostly nonzero weights is taken as spelled. Imports into a version 1 dataset, and the evaluation of
its stored rows, are not checked. The remedy is a new dataset and model.

**Tests.** `test_version_1_*` in `tests/formats/test_key_regressions.py`. The isolated timestamp is an expected failure.

**Cost.** Only for version 1: each categorical column is encoded twice in scoring, and an unknown
timestamp takes 42 hashes, and 20 more with a zone. Collisions can cause a false refusal, for timestamps with a probability
of about 2e-4 per batch at worst.
