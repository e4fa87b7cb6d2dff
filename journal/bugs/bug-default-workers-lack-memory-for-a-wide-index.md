# A temporary cluster's workers lacked the memory for a wide index

**Found by** a model tester, on real processes.

**Symptom.** On 7 cores with 4 GiB, `dualgap train FILES --features 1073741824` was refused. It had certified before admission counted the index.

**Cause.** The default of one worker per core left each 0.31 GB beside its process, and each has its own bitmap of 0.27 GB.

**Tried and undone** (2e72ae0c, 62d56e93). With less than 1 GB per core, the default was fewer workers with several threads. A model tester showed that an ordinary job on 2e7 raw rows then had a worker killed, on 4 to 6 cores with 0.5 GB each.
Rounding gave the workers up to 129% of the memory, but a count that divides the cores was killed too. The earlier code also is with `--workers 2`, and that cause was not isolated.
A refusal with a working remedy is the smaller harm. A smaller allowance for forked processes was rejected, because it would also let each worker keep more rows.

**Open.** `test_seven_local_workers_with_four_gibibytes_hold_a_wide_index` is expected to fail. `--workers 2` trains that job.
