# A warm L1 refresh was slower than a cold job

**Found by** a model tester, on real processes.

**Symptom.** After an hour of a flash sale, `--l1 3/n --warm-start` took 119 rounds, and 1,637 in release 0.4.0, against 49 cold.
Lassos and ordinary hours of small windows did the same.

**Cause.** `choose_first_scale` gave such a warm start 1/15 of the cold `rho`, however poorly its weights fitted the new rows. The first pass then raised the objective,
and the controller kept lowering `rho` while the weights were noisy.

**Fix.** The statistics estimate the error of the starting weights, and the first `rho` rises with it, up to that of a cold start. [warm-bound.md](../warm-bound.md) has the alternatives.

**Tests.** `test_refresh_after_a_flash_sale_takes_no_longer_than_a_cold_job`, and `tests/solver/test_warm_bound.py`.

**Cost.** Each shard solves its columns once more in a warm start's statistics. The same journal entry has the time.
