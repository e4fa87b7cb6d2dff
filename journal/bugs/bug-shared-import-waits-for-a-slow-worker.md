# An import of shared files waits for one slow worker

**Found by** a model tester, on real processes.

**Symptom.** One of four workers with a shared directory had a link of 1 Mbit/s. `import --on-workers` of 16 files had not ended after 60 s. It now takes 3.5 s.

**Cause.** Only the parts of large files were repeated on idle workers. A file of one part moved only if its worker was unavailable.

**Fix.** Whole files use the same races. Each still starts on the worker that described it, for its page cache. A file of more than the mean size gets proportionally more
time, or every idle worker would repeat the one large file among small ones.

**Tests.** `test_idle_worker_repeats_the_shared_file_of_a_slow_one` in `tests/ingest/test_prefetched_parts.py`, and
`test_late_file_is_repeated_unless_its_size_explains_its_time` in `tests/client/datasets/test_worker_scheduler.py`.

**Cost.** The work of repeated files. It was not measured on separate machines.
