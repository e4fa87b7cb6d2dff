# Small files with crosses of lists killed an importing worker

**Found by** a model tester, on real processes.

**Symptom.** `import --on-workers --cross a,b` of four Parquet files of 1.9 MB killed a worker with 1.5 GB.

**Cause.** A parser reserved at most 100 times its file's size, so all four ran at once. A cross of lists takes 0.4 GB or more, even from a small file.

**Fix.** With crosses, a parser reserves as much as for a large file, up to the worker's budget. The refusal still depends on the file's size, because
small workers import small files with crosses of scalars.

**Test.** `test_small_file_with_crosses_reserves_a_full_parser` in `tests/ingest/test_parser_memory.py`.

**Cost.** A worker with less than 0.42 GB per thread parses fewer such files at once.

**Open.** A worker below 0.72 GB accepts a small file with a cross of long lists, which can exceed its memory.
