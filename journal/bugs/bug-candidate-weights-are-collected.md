# Garbage collection deleted the weights of a penalty candidate

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** A selection with long rounds, or one that was suspended, failed with a missing blob. With a late deletion,
it published a certified version without weights.

**Cause.** No model retains a candidate's version, and the job held it only once it had a gap. Until then nothing
referenced its weight index, and the evaluation's commit added a reference without any check.

**Fix.** An active job holds the version of its last round. The [check at the
commit](bug-commit-references-lost-blobs.md) would also have prevented the publication.

**Test.** `test_candidate_keeps_its_weights_during_long_rounds`. The simulator's durability check now includes weight
indices and candidates.

**Cost.** One more small record per active job.

**After an upgrade.** A tester saw this failure in a rolling upgrade that resumed its jobs while f43e12c still led. Of 36 selections
that f43e12c suspended, one failed in this way without any upgrade. Of 36 that resumed after the upgrade, all were certified. The new leader counted
the 32 indices that f43e12c had deleted in `missing_blobs`, and none once the jobs had ended.
