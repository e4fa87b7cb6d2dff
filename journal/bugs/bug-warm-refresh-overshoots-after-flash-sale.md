# A warm refresh overshot after a flash sale

**Found by** a model tester, at 8ed01b67.

**Symptom.** In the newest of 168 hours, 70% of the rows had two new ids and four times the click rate. The first pass raised the objective from 0.167 to 0.26.
The refresh took 24 rounds, and a cold job 5.

**Cause.** The new hour had a dictionary of its own. A feature that only one of the dictionaries coded had two records on a worker, and each acted as a worker of its own.
The new hour thus had separate local weights for thousands of features, with about 168 times their gain. Those absorbed the sale's residual, while the slope carried the
weights of the new ids to 5 instead of 1. The shards kept the latter and averaged the former away.

**Fix.** The other records of a private feature are aliases of its private one (`solver/local/records.py`). That alone gives 3 rounds. Each call of a pass also has its share
of every run of tiles, and no warm start has peaks of `hessian_fraction`. [pass-order.md](../pass-order.md) has the gain of each, and the failed attempts.

**Tests.** `tests/solver/test_flash_sales.py`, for compact, wide and valued records, and `test_every_call_has_its_share_of_a_run_of_tiles`.
`test_large_warm_start_has_no_peak_of_the_hessian_fraction` is now `test_warm_start_has_no_peak_of_the_hessian_fraction`, and requires that of small jobs too.

**Cost.** A pass over rows with eight dictionaries takes 12% to 17% longer, and with one dictionary 3% to 5%.
