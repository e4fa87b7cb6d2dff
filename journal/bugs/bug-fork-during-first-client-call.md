# A child hung if it was forked during another thread's first `import_matrix`

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** The child's own `Client` never returned from the same call.

**Cause.** `Client` methods and the block codec import modules on first use. The [fork handler](bug-fork-during-first-prediction.md) did not wait
for those imports, so the child inherited a held module lock.

**Fix.** They run within `delay_forks`.

**Test.** `tests/client/session/test_fork_during_client_call.py` traces the imports of a client that imports, trains, audits, evaluates, exports and uploads.

**Cost.** Such a fork waits until the other thread's import ends.

**Not reproduced.** At b5d6df8, about 1 of 20 forks during the first gzip file also hung in Arrow's allocator. None of 60 did at a9d67d9,
where scoring first creates an Arrow array while forks wait, nor any of 60 with this fix.
