# A candidate's lost weights fail a penalty selection

**Found by** a model tester.

**Symptom.** After the corruption of a weight part of the best or the current candidate, the job failed although all its rows were intact.

**Cause.** Only a job's rounds had a fallback for lost state, and its validations had none.

**Fix.** After a final error of a validation, the job trains the current candidate again if its weights are lost, and all candidates if those of the best are ([decision](../reused-state.md)).

**Tests.** `tests/coordinator/jobs/test_lost_candidates.py`.

**Cost.** Repeating only the best candidate would be faster, but the job's record identifies the current candidate by the number of holdout losses.
