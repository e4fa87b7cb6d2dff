# A third label in an expired row refuses a classification

**Found by** a model tester. **Open.**

**Symptom.** A job is refused for a label that only expired rows have, until the rest of their partition expires too.

**Cause.** A partition records its distinct labels as a whole, not by interval.

**Fix.** None was tried: it needs the labels of each interval in the dataset record. The row also refused every job before it expired, so no working pipeline stops for it.
Correct the file, and import it with `--overwrite`.

**Tests.** `test_third_label_in_an_expired_row_is_ignored` is expected to fail.
