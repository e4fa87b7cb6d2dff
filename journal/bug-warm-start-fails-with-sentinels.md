# A warm start with sentinels can fail where the cold job certifies

**Found by** the chains of warm starts in `bug-l1-with-counts-and-decay.md`.

**Symptom.** Hinge loss with only L1 started from the L2 model of the same rows, which have 999999999 in one class. The jobs had no intercept,
one worker, one pass per round and 1,500 rounds. At 9201cd6, the L2 job and the cold L1 job certified for 47 of 60 seeds. For 14 of those, the warm start did not.

**Cause.** Not established. 12 more seeds failed both cold and warm, as in `bug-hinge-loss-with-sentinels.md`.

**Open.** No fix was attempted. Train such a job without a warm start. `tests/solver/test_known_issues.py` has an expected-failure test.
