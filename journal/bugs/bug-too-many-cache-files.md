# A worker cannot stream more than 30,000 files

**Found by** a model tester, on real processes.

**Symptom.** A job on 40,000 files of 300 rows is admitted on a worker with 1 GB and enough disk. Each attempt reports a lack of memory.

**Cause.** `BlockCache._fetch_ranges` writes at least one cache file per partition, and `FileMap` refuses more than 30,000 maps. The intact file is
then deleted, `spill_contents` fails likewise, and the rows stay on the heap.

**Fix.** From 30,000 maps on, a cache file is read instead of mapped, like a small one. The rows of a batch then share one temporary file once the heap is
full, and those files have another 30,000 maps, which is about 120 GB.

**Test.** `test_rows_of_many_small_files_are_streamed` in `tests/worker/test_many_cache_files.py`.

**Cost.** Those rows are on the disk twice. Cache files with several blobs would avoid that, but a file is deleted with its blob.
