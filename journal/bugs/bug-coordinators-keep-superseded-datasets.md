# Coordinators keep 32 superseded records of a dataset

**Found by** a model tester, who saw a coordinator grow from 664 to 1,289 MB in six changes of a dataset with 30,240 partitions.

**Symptom.** With 6,000 partitions, a coordinator that reads the dataset after each import grew by 24 MB each time, from 151 to 418 MB in 11 imports.
A leader that wrote the records itself grew by 4 MB, because those share their partitions, and its cache of 8 plans ends that growth.

**Cause.** The cache of decoded datasets had room for 32, and evicted only the least recently used.

**Fix.** When the root's datasets change, the next read evicts the records that the root no longer references. The same coordinator stays at 155 MB.
The cost is one comparison of the root's digests per read of a dataset.

**Test.** `test_coordinators_keep_no_superseded_datasets`.
