# Open: hashing version 2 has two keys for some values

**Found by** an independent model tester of imports.

**Symptom.** A model of 0.2.0 loses a feature if training and scoring spell a value differently: `7,5` and
7.5, `.50` and 0.5, `12:30` and `12:30:00`, `NaN` and a missing cell, or single and doubled backslashes.

**Cause.** Version 2 does not normalize these spellings. Version 3 does.

**Rejected.** Normalizing them in scoring changes the predictions of stored models. Choosing the spelling that
has a weight is wrong if training saw both, or after a hash collision.

**Workaround.** Import a new dataset, and retrain.

**Test.** `test_hashing_version_2_gives_a_value_one_key` is expected to fail.
