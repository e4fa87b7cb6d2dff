# A GCS prefix with an object `x` and a marker `x/` was refused

**Found by** an independent model tester of clients and connectors, as a lead that `x` is omitted. No row was omitted.

**Symptom.** If no other key started with `x/`, reading the parent failed with "Cannot use file as a directory".

**Cause.** After an empty listing, pyarrow checks the type of the path, and finds the object.

**Fix.** A listing omits a marker that follows an object of its name. Keys below the marker still add the directory.

**Test.** `test_gcs_object_beside_its_directory_marker_is_read`.

**Cost.** None.
