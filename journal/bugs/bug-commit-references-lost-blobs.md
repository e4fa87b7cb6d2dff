# An import that was open during a restore was committed without its rows

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** The import exited with 0, `missing_blobs` was positive, and no job on the dataset could finish.

**Cause.** The leader compared the import's stamp with the horizon, and never asked whether the blobs existed.

**Fix.** `RootWriter` enforces one invariant for every commit: each blob that the new root references and the old one
does not is on a majority of replicas, on servers that remain after the drains, with a stamp that no pending deletion
covers. `coordinator/state/references.py` computes the difference, and `storage/durability.py` asks the servers while the root
is being stored. A blob with too few such copies is copied first. If it has none, the commit is refused with
`ExpiredStampError`, and the client writes its blobs again.

**Test.** `test_import_whose_blob_was_lost_is_not_committed` and, on real processes,
`test_import_writes_its_rows_again_after_a_restore`. The simulator checks the invariant on the disks at each swap.

**Rejected.** Reference counts for the whole graph: a new leader would have to read every block list before its first
round. The difference is computed level by level instead, so a blob that the old root references only at a greater depth
is confirmed needlessly.

**Cost.** Every commit that adds blobs, so every round, sends their digests to all servers, and decodes its manifest
once more. A new leader reads the retained manifests before its first round's commit. The commit of an import reads its
block lists, and other commits wait for that. A holder that pauses between a write and its commit adds 0.25 s and a
copy.
