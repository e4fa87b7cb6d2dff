# Hashing version 2 has two keys for some values

**Found by** an independent model tester of imports.

**Symptom.** A model of 0.2.0 loses a feature if training and scoring spell a value differently: `7,5` and
7.5, `.50` and 0.5, `12:30` and `12:30:00`, `NaN` and a missing cell, or single and doubled backslashes.

**Cause.** Version 2 does not normalize these spellings. Version 3 does.

**Fix.** `migrations/hashing/legacy_keys.py` looks up such cells, and values that differ from them in one digit, in eight spellings.
Scoring is refused if collisions can explain the weights of the given spelling, but not those of another. No key changes.

**Test.** `test_hashing_version_2_refuses_another_spelling`.

**Cost.** With version 2, scoring encodes the first 1,000 categorical cells of each column and batch twice.

**Why one key is impossible.** If training saw both spellings, they have different weights, so any common key changes a
prediction of the stored model. `test_hashing_version_2_gives_a_value_one_key` demanded that, and is replaced by
`test_version_2_scores_each_trained_text_with_its_own_weight`. [bug-version-1-spellings.md](bug-version-1-spellings.md) has the current rule, and the proof of its limit.

**Not detected.** A weight for `NaN` does not show that training lacked empty cells. A few values among many weights
look like collisions. A number in free text, or a string in `predict_row`, may just be a new category. The remedy is a new
dataset and model.
