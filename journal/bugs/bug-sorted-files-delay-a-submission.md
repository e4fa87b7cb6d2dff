# Sorted files in hundreds of datasets timed out a submission

**Found by** an independent model tester of imports. It was the rest of a regression of d02b42b; f43e12c passes.

**Symptom.** `train` on 365 datasets exited with 4 if their files started with the same rows, and had 4 million nonzeros or were equal in their first two thirds.

**Cause.** The leader hashed up to 2^22 values of each file, even after the files differed. Its digests stopped at the last power of two,
so files that differed only later were compared in pairs.

**Fix.** `ingest/prefix_search.py` splits a group of files by the rows at the end of its shortest, and hashes the rest in step until each
file is alone or ends. Two files with 2^22 equal values are now an overlap only if they are also equal at the end of the shorter.
The leader's cache was never evicted, and now is once it has 2^18 checksums.

**Tests.** `test_sorted_files_are_read_once_and_only_until_they_differ`, `test_search_yields_every_prefix` and
`test_cache_is_evicted_only_when_it_is_full`.

**Cost.** None. Files that are equal both at their starts and at that end are still read until they differ.
