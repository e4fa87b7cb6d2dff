# Models of hashing version 1 scored other spellings as unknown categories

**Found by** the project; see [table-input.md](table-input.md).

**Symptom.** A model of 0.1.0 that was trained on `True` scored a boolean column with the key `true`
(AUC 0.50 against 0.89). Timestamps differed by unit and zone.

**Cause.** Version 1 hashes a cell as its format spells it, and stores no spelling.

**Fix.** `data/legacy_keys.py` refuses a boolean or timestamp whose key has weight 0 if another common
spelling has weights that collisions hardly explain. It serves `predict_row`, `predict_table` and the
scoring and evaluation of files. No key changes.

**Rejected.** Refusing all typed columns would stop the right predictions of models that were trained
on Parquet. Substituting the other spelling would guess.

**Open.** If most weights are nonzero, the model holds no evidence of its spelling. Timestamps that were
trained in a zone other than UTC are not recognized. Imports into a version 1 dataset, and the evaluation of
its stored rows, are not checked. The remedy is a new dataset and model.

**Tests.** `test_version_1_*` in `tests/data/test_key_regressions.py`. The dense model is an expected failure.

**Cost.** Only for version 1: each categorical column is encoded twice in scoring, and an unknown
timestamp takes up to 42 hashes. Collisions can cause a false refusal, for timestamps with a probability
of about 2e-4 per batch at worst.
