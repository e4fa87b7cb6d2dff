# A worker cannot stream more than 30,000 files

**Found by** a model tester, on real processes.

**Symptom.** A job on 40,000 files of 300 rows is admitted on a worker with 1 GB and enough disk. Each attempt reports a lack of memory.

**Cause.** `BlockCache._fetch_ranges` writes at least one cache file per partition, and `FileMap` refuses more than 30,000 maps. The intact file is
then deleted, `spill_contents` fails likewise, and the rows stay on the heap.

**Open.** `test_rows_of_many_small_files_are_streamed` in `tests/worker/test_known_issues.py` is expected to fail. It lowers the limit to four maps,
and passes with the same blocks in one blob.
