# Importing a file again did not restore its missing blocks

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** After blocks were lost, the same import skipped every file, and the dataset stayed unusable.

**Cause.** A file was skipped if the dataset had its identity.

**Fix.** The client asks the servers for the blobs of the partitions that it would skip, and writes the damaged ones
again (`client/datasets/partition_repair.py`). They keep their identity and their position. If the block list survives, its block
size is used, which reproduces the lost blobs as long as the parser and the block format are the same. A version that
references blobs which were not reproduced stays damaged until it is deleted.

**Test.** `test_importing_a_file_again_restores_its_partition`, with a lost segment or block list, from the same file
and from a compressed copy.

**Cost.** An import reads the block lists of the files that it skips. `AddPartitions` has a new field, which a leader of
0.2.0 ignores, so repair a cluster after its upgrade.
