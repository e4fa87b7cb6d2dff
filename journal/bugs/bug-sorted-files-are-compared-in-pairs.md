# A job on many datasets of sorted files timed out

**Found by** an independent model tester of imports. A regression since f43e12c, which 0dfa6b3 missed.

**Symptom.** `train` on 365 datasets whose files share a path and 8 first rows exited with 4.

**Cause.** The search for overlaps indexed only those rows, so it read every pair.

**Fix.** If more than two partitions start equally, it also indexes the digests of their first 16, 32, 64, ... rows. That `train` then took 6.5 s.
Files that are equal up to their last digest are still compared in pairs.

**Test.** `test_sorted_files_are_not_compared_in_pairs`.

**Cost.** Each leader reads up to about 2^22 values of such a partition once.
