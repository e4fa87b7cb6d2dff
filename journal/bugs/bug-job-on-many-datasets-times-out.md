# A job on many datasets timed out, and blocked other changes

**Found by** an independent model tester of imports. A regression of d02b42b ([overlapping datasets](bug-datasets-of-a-job-overlap.md)).

**Symptom.** `train` on 60 datasets of 48 files from release 0.2.0 exited with 4 after 15 s. An unrelated import waited 12 s for the lock.

**Cause.** The leader searched each pair of datasets for overlaps, with new indexes and two thread calls, and repeated that under the lock.

**Fix.** One search indexes the distinct partitions of all datasets by digest, name and first rows. That `train` then took 1.6 s.

**Tests.** `test_leader_searches_all_datasets_in_one_pass` and `tests/client/test_many_datasets.py`.

**Cost.** None. Each leader still reads the first block of a 0.2.0 partition once, if another dataset of the job has a related path.
