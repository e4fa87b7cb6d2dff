# A preload during a round sent an update to neighbouring columns

**Found by** a model developer who ran a recorded mixed load with faults. No release has this bug: it came with the
[verification of a worker's memory](bug-duplicate-preloads.md).

**Symptom.** In two of four runs, one job's versions failed `audit` from some round on, and one was certified. The stored
sums of a few columns were wrong by amounts that cancelled between neighbours.

**Cause.** A worker prepares the next pass while the leader commits, and caches the rank of each slot among the shard's
columns. The preparation stayed valid as long as the count of feature numbers was equal. A preloaded block can add a slot
without a number, if a feature that was binary gets another value. The new verification merged that slot into the lists,
so the cached ranks were shifted against them.

**Fix.** `LocalModel.add_new_features`, the only place that extends the lists, clears everything that derives from them.
This replaces three separate cache keys. `gather_table` also refuses numbers and ranks of different lengths.

**Test.** `test_preload_between_the_preparation_and_the_pass_does_not_change_the_update` in
`tests/worker/test_worker_state.py`.

**Cost.** Such a preload makes the worker apply the model again.
