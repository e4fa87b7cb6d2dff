# A repaired dataset vanishes at the next restart

**Found by** a model tester.

**Symptom.** After `declare-lost` with SQLite, the files were imported again with status 0. After the coordinator's restart, 7 of 12 datasets had no partitions.

**Cause.** The leader's cache hid that their records were lost. The repair reproduced an equal record, which the leader therefore did not store.

**Fix.** Every import stores its dataset's record. An import that changes nothing now writes that record, about 2 kB per partition.

**Tests.** `test_import_stores_a_lost_record_that_the_leader_has_cached`.
