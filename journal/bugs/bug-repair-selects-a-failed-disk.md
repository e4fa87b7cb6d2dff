# Repair kept selecting a server that could not write

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** With four servers and one dead disk, most blobs stayed at two replicas, and the server was ready.

**Cause.** A server was writable if it had more than 64 MiB free. The same stopped the repair beside a server with
slightly more than that.

**Fix.** After a failed write, a server is unwritable and not ready until a probe of the same size succeeds; it tries
every second. After it has refused a copy, it is unwritable until that copy would fit. A full server stays ready.

**Test.** `test_repair_avoids_a_server_whose_disk_has_failed`, `test_repair_avoids_a_server_that_is_nearly_full`.

**Cost.** One failed write makes a server unready for about 1 s.
