# `evaluate --dataset` could report an old version on newer rows

**Found by** an independent model tester of recovery.

**Symptom.** `promote` and then `import --replace` committed during an evaluation. It reported the former version on the new rows,
which no serial order of the three commands gives.

**Cause.** The restart of [an earlier fix](bug-evaluation-races-with-replacement.md) read only the dataset again. The first two reads had the
same race in a shorter window, also at f43e12c.

**Fix.** The client reads the version and the dataset alternately until one repeats its result, at the start and at each restart.

**Tests.** `test_restarted_evaluation_uses_the_new_version` and `test_version_and_dataset_are_read_from_one_state` in
`tests/client/models/test_concurrent_evaluation.py`.

**Cost.** One more read for each evaluation.
