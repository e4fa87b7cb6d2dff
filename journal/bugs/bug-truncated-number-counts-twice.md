# A file that was cut within a long number counted twice

**Found by** an independent model tester of imports.

**Symptom.** A file whose last value was cut from `0.699999988079071` to `0.6999` became a second partition.

**Cause.** The digits were compared with the stored value after rounding it to 7 digits, so the cut passed for a correction.

**Fix.** The comparison uses the unrounded values. It has [a limit](bug-corrected-last-row.md) for numbers with redundant digits.

**Test.** `test_file_that_is_cut_within_a_value_counts_once` in `tests/client/test_changed_logs.py`.

**Cost.** None.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
