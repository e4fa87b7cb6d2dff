# `evaluate --dataset` exited with 2 if its version was superseded meanwhile

**Found by** an independent model tester who checked a record of clients' requests.

**Symptom.** A worker was paused while the model got five newer versions. The evaluation of `certified` then reported that version 1 was not retained.

**Cause.** A worker reports missing weights as a `CollectedError`, and the client started again only after a `MissingBlobError`.

**Fix.** It starts again after both, if the selector now names another version.

**Test.** `test_restarted_evaluation_uses_the_new_version` with `CollectedError`.

**Cost.** None.
