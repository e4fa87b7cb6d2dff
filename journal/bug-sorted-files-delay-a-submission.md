# Sorted files in hundreds of datasets still time out a submission

**Found by** an independent model tester of imports. It is the rest of a regression of d02b42b; f43e12c passes.

**Symptom.** `train` on 365 datasets exits with 4 if their files start with the same rows, and have 4 million nonzeros or are equal in their first two thirds.

**Cause.** `hash_prefixes` reads up to 2^22 values of each file, even after the files differ. Its digests stop at the last power of two,
so files that differ only later are compared in pairs.

**Open.** No fix has been tried. Hash the files of a group in step, until each is alone or ends.

**Test.** `test_sorted_files_are_read_once_and_only_until_they_differ` in `tests/client/test_overlapping_files.py`, expected to fail.
