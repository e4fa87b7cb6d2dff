# An import refused a column that its dataset stored as categorical

**Found by** an independent model tester of the readers.

**Symptom.** After the upgrade, a periodic import stopped at a column of `unknown`, `14.1` and `15.2`.

**Cause.** Fractions among placeholders were refused unless the role had been stated, which f43e12c neither
required nor recorded.

**Fix.** An existing dataset of hashing version 1 or 2 keeps its role, as in f43e12c. New datasets are checked
as before.

**Test.** `test_fractions_among_words_keep_their_stored_role`.

**Cost.** An import does not point out an older dataset whose quantities were stored as categories.
