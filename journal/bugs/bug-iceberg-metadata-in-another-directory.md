# An Iceberg table with write.metadata.path could not be imported

**Found by** an independent model tester of file formats, in 0.4.0.

**Symptom.** "No such file or directory", for a path that the table does not contain.

**Cause.** The grandparent of the metadata file was taken for the table's directory, in order to read moved tables.

**Fix.** The directory is the stated `location`, unless the manifest list lies beside the metadata file, under the same relative path as it has in `location`. Then the table was moved.

**Test.** `test_metadata_may_be_in_any_directory` and `test_copy_of_the_metadata_file_alone_names_the_table` in `tests/lake/test_iceberg_manifests.py`.

**Cost.** One more lookup.
