# Slow downloads exhaust a server

**Found by** a model tester, on real processes.

**Symptom.** 200 readers download a model with 2e6 nonzero weights at 1 MB/s each. The server has 2 GB, and is killed instead of answering 503.

**Cause.** `ModelFiles.open_file` reserves only the shared weights. Each generator of `iterate_weights` in `model/dense_file.py` keeps its own batch
while it waits for the reader.

**Open.** `test_downloads_stay_within_the_memory_for_models` in `tests/server/test_known_issues.py` is expected to fail. It traces the allocations of
30 open downloads, and passes with two.
