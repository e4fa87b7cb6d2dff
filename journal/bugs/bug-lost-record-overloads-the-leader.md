# One lost record made a scan read all others singly

**Found by** an independent model tester of storage, who saw the coordinator time out on etcd at f43e12c.

**Symptom.** With 100 block lists and one of them lost, a new leader sent 112 read requests.

**Cause.** A batched read failed as a whole, and the collector then started one read per record, all at once.

**Fix.** `BlobClient.get_available_blobs` returns what it could read. Commits do not repeat the read of a record that
has failed; scans do.

**Test.** `test_lost_record_does_not_make_a_scan_read_the_others_singly`.

**Cost.** None.
