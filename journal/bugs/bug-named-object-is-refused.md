# A URI that named one GCS object or HDFS file was refused

**Found by** an independent model tester of imports, for GCS. The model that fixed it found the other cases.

**Symptom.** `import gs://bucket/day.svm` exited with 2: "Cannot use file as a directory". No release has this bug.

**Cause.** Since [an earlier fix](bug-object-hides-its-prefix.md), a named object is also listed as a prefix, which was
tested only with S3. For a file, pyarrow's GCS and HDFS listings raise an `OSError` without an errno. Azure's denial of a
listing was not recognized either.

**Fix.** The listing uses `allow_not_found`, and is omitted for HDFS, whose files have no children. A denied listing has the
same effect in all three object stores: an object with content is read alone, and an empty one is refused, because it may be a
directory marker. Other errors still stop the import, so that an outage hides no keys.

**Tests.** `tests/files/test_named_objects.py`, with mock endpoints of GCS, S3 and Azure with a hierarchical namespace. HDFS has only
a stub that follows Arrow's source, and Azure's flat namespace was checked only in that source.

**Cost.** Naming an empty object requires the permission to list.
