# A warm L1 refresh is slower than a cold job

**Found by** a model tester, on real processes.

**Symptom.** After an hour of a flash sale, `--l1 3/n --warm-start` takes 119 rounds, and took 1,637 in release 0.4.0. The target is 1.2 times the
cold job's rounds plus 2.
On the test's generator, 5 of 6 seeds miss that after a sale, for example with 148 rounds against 13, and over 300 against 26. Three of 6 miss it after an
ordinary hour.

**Cause.** `choose_first_scale` gives such a warm start 1/15 of the cold `rho`, however poorly its weights fit the new rows. `compute_scale_change`
then lowers it further.

**Open.** `test_refresh_after_a_flash_sale_takes_no_longer_than_a_cold_job` in `tests/solver/test_rare_labels.py` is expected to fail. It passes with
L2, or with `warm_rho` equal to `cold_rho`, whose cost for other refreshes was not measured.
