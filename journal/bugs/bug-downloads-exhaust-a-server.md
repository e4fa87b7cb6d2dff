# Slow downloads exhaust a server

**Found by** a model tester, on real processes.

**Symptom.** 200 readers download a model with 2e6 nonzero weights at 1 MB/s each. The server has 2 GB, and is killed instead of answering 503.

**Cause.** `ModelFiles.open_file` reserves only the shared weights. Each generator of `iterate_weights` in `model/dense_file.py` keeps its own batch
while it waits for the reader.

**Fix.** A file is written in batches of 2^17 features instead of 2^20, and each download reserves its batch and buffers in the memory for models, or gets 503.
`model.sparse` no longer collects its exceptions. That memory and the shards of running jobs now share the server's budget: a download evicts stopped jobs if it must, and a
shard that waits for downloads stops new ones.

**Tests.** `tests/server/test_download_memory.py`.

**Cost.** A server with 2 GB serves about 130 downloads at once.
Encoding 2^25 features took 0.35 to 0.42 CPU seconds as `model.npz` and now takes 0.29 to 0.41. As `model.sparse` it took 0.04 to 0.05, and takes 0.05 to 0.06.
