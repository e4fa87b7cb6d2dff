# An evaluation of narrow rows exhausts a worker

**Found by** a model tester, on real processes.

**Symptom.** A worker with 1.35 GB trains on 5e7 rows of two categorical columns. Each attempt to evaluate them kills it, and the command exits with
status 4.

**Cause.** `evaluate_blocks` limits a batch to 256 MiB of stored bytes. The margins take 24 bytes per row, and such rows about 4. Unlike an audit, it
does not release the last job's state either.

**Open.** `test_margins_fit_the_size_of_a_batch` in `tests/operations/test_known_issues.py` is expected to fail. It measures only the margins of a
smaller batch, and passes with wide rows.
