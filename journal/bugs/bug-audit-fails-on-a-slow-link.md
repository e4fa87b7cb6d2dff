# An audit over a slow link failed on a healthy cluster

**Found by** an independent model tester of clients and connectors.

**Symptom.** At a steady 1 MB/s, `audit` of a model with 10 million features exited with 4 while bytes were arriving.

**Cause.** Each read had 60 s, including its wait behind the concurrent reads.

**Fix.** A client's read times out only after such an interval without a reply to any of its reads, or after 60 intervals. That covers downloads too.
The audit then succeeded after 615 s.

**Test.** `test_read_times_out_only_without_replies`.

**Cost.** A read that stalls on servers that answer probes fails later. Later fixes count [incomplete replies](bug-worker-replies-time-out-on-a-slow-link.md), and [no fast reads](bug-fast-reads-extend-a-stalled-read.md).
