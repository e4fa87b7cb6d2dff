# The partitions of an Iceberg mirror had the reverse order of the commits

**Found by** an independent model tester of file formats, in 0.4.0.

**Symptom.** If the writer puts the newest manifest last, a half-life in partitions gave the oldest commit the largest weight: a prediction of 0.81 instead of 0.19. With any writer, the files of one commit were reversed.

**Cause.** The order was that of the manifest list, reversed. The specification defines none.

**Fix.** Files are sorted by data sequence number. Format version 1 has none, so there the ancestors of the snapshot decide, and among expired ones the list, newest first.

**Test.** `test_files_have_the_order_of_their_commits` in `tests/lake/test_iceberg_manifests.py`.

**Cost.** None. `--replace` reorders a stored mirror without parsing it.
