# A promotion succeeded although its source had no certified version

**Found by** an independent model tester of the dataset fixes. The [fix for retries](bug-retry-repeats-or-denies-a-change.md) introduced it.

**Symptom.** After `staging` was deleted and its next job ended uncertified, `promote --from staging:certified` exited with 0 and printed
the previous release.

**Cause.** A missing source counted as a retry if the model's head had been promoted with the same text.

**Fix.** That holds only for a version number, which is never reused. `certified` and `latest` are always evaluated.

**Test.** `test_only_a_version_number_repeats_a_promotion_from_a_deleted_model` in `tests/client/test_concurrent_changes.py`.

**Cost.** A retry with `certified` or `latest` exits with 2 if its source was deleted in between.
