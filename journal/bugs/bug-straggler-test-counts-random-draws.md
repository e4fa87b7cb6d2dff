# A straggler test depended on its random draws

**Found by** CI, at dd2dd5c.

**Symptom.** `test_certificate_does_not_wait_for_a_straggler` required an interrupted straggler in 36 of 48 seeds, and got 35. The count was 45 at
b5d6df8, 43 at 65e4c75 and 37 at 5666f59.

**Cause.** The test was wrong. The slow worker's duration is uniform from 0, so in about 15% of the seeds it ends before any time limit.
Each change to the number of simulated messages changes all draws, and about one such change in 40 fails the threshold.

**Check of the system.** Seeds 0 to 383 suggested a regression: 40 were not interrupted at b5d6df8, and 64 at 7318ebf. Seeds 384 to 1343
did not confirm it: 138 and 155. With the duration fixed at its lower quartile, all 576 seeds were interrupted, both at b5d6df8 and now.

**Fix.** The test keeps its seeds and its factor, raises shorter durations to the lower quartile, and requires all 48 seeds. That is the
same three quarters of the durations, without the sampling error. Shorter ones remain in `test_certificate_never_waits_for_a_moderate_straggler`.
