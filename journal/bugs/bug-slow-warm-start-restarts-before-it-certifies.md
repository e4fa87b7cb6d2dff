# A slow warm start restarts cold although it would have certified

**Found by** an independent model tester of gaps, as a lead in the review of e99d609.

**Symptom.** Of 31 in-process warm starts on random binary rows with weak penalties, 8 ran for all 5,000 rounds with a target of 1e-12.
For 7 of those, the gap histories have a range of targets that cause a restart at round 4,000, that the warm start reaches by round 5,000, and that
a cold job misses in 1,000 rounds. The cold job's smallest gap was at least 30 times larger in all 8. This was not repeated on a cluster.

**Cause.** A warm start restarted if its last gap, which oscillates, was above ten times the target after 80% of `max_rounds`.

**Fix.** That trigger is deleted, so only a stall causes a restart.

**Test.** `test_warm_start_near_its_round_limit_does_not_restart_without_a_stall`.

**Cost.** A warm start that is slow without stalling can use all its rounds where a cold job certifies (`bug-warm-start-fails-with-sentinels.md`).
