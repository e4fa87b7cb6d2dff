# An Azure URI with the container in its path was refused

**Found by** an independent model tester of clients and connectors.

**Symptom.** `abfs://ACCOUNT@HOST:PORT/CONTAINER/KEY` gave "Location cannot start with a separator". f43e12c has this bug.

**Cause.** The origin of such a URI has an empty root, to which the path was appended with its leading slash.

**Fix.** The slash is omitted after an empty Azure root.

**Test.** `test_object_is_read_like_a_local_file` in `tests/files/test_object_store_reads.py`, which parses the URI instead of substituting a file system.

**Cost.** None.
