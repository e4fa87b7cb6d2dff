# `evaluate --dataset` and `audit --on-workers` failed on a slow link

**Found by** an independent model tester of clients and connectors, as a lead, and reproduced through a throttling proxy.

**Symptom.** At a steady 20 kB/s to the client, with 3 workers and 200 numeric columns, both exited with 4 while bytes were arriving.

**Cause.** A worker's reply had 5 s in total, and its repetition queued behind it. A read of a record needed one complete reply in 10 s.

**Fix.** Each byte from a worker restarts the timeout of its evaluations, audits and listings. A client's read also continues while an incomplete
reply keeps arriving. The commands then succeeded after 22 s and 223 s. With paused workers, `evaluate` fails after 23 s, as before.

**Test.** `tests/transport/test_slow_replies.py`.

**Cost.** A dictionary entry per call, and two comparisons per received buffer, also in rounds; that was not timed. A request must still reach its
worker within 3 s, because the sender cannot observe its progress.
