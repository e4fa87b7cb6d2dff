# A temporary cluster's workers lacked the memory for a wide index

**Found by** a model tester, on real processes.

**Symptom.** On 7 cores with 4 GiB, `dualgap train FILES --features 1073741824` was refused. It had certified before admission counted the index.

**Cause.** The default of one worker per core left each 0.31 GB beside its process, and each has its own bitmap of 0.27 GB.

**Fix.** With less than 1 GB per core, the default is fewer workers with several threads each. A smaller allowance for forked processes was rejected, because
it would also let each worker keep more rows.

**Test.** `test_default_workers_have_room_for_a_wide_index` in `tests/client/test_temporary_cluster.py`.

**Correction.** A model tester showed that two workers on five cores got 120% of the memory, and one was killed. The count now divides the cores.

**Cost.** Seven cores with 4 GiB get one worker with seven threads. `cluster start` keeps one worker per core.
