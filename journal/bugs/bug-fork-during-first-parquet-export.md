# A child hung if it was forked during another thread's first export to Parquet

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** The child's own export waited for a module lock for ever.

**Cause.** The export imported PyArrow, which imports further modules on first use, outside `delay_forks`.

**Fix.** Forks wait until the first export to Parquet has returned.

**Test.** `tests/client/session/test_fork_during_client_call.py` now exports to Parquet too.

**Cost.** Such a fork is delayed.
