# An evaluation of narrow rows exhausts a worker

**Found by** a model tester, on real processes.

**Symptom.** A worker with 1.35 GB trains on 5e7 rows of two categorical columns. Each attempt to evaluate them kills it, and the command exits with
status 4.

**Cause.** `evaluate_blocks` limits a batch to 256 MiB of stored bytes. The margins take 24 bytes per row, and such rows about 4. Unlike an audit, it
does not release the last job's state either.

**Fix.** A row counts with at least 32 bytes, and a batch has at most a twelfth of the memory. The evaluation reserves its model and its largest batch in
[the worker's budget](../memory-budget.md). Filters, selections and the migration of row identities decoded batches of a stored size too, and have the same bound.

**Test.** `test_margins_fit_the_size_of_a_batch` in `tests/operations/test_evaluation_memory.py`.

**Cost.** None for rows of 32 bytes or more on a worker with 3.5 GB or more, whose batches are unchanged.
