# Forked children shared their parent's connection to an object store

**Found by** an independent model tester of clients and connectors. The model that fixed it found the Azure case, which is **open**.

**Symptom.** After a parent had scored an `s3://` or `gs://` object, its children stalled, or read each other's responses and
refused intact objects. f43e12c has this bug.

**Cause.** The cached file system, with its open sockets, was inherited.

**Fix.** The process id is part of the cache key.

**Open for Azure.** With that fix, a child's new file system still used the parent's socket, because the Azure SDK has one connection pool
per process. Destroying the parent's file system before the fork did not close the socket either, and pyarrow has no option for the pool.
Closing the child's inherited sockets was rejected, because the SDK's cannot be told from the application's. A refusal would
also stop children that read one at a time. Use the `spawn` start method, or first read from Azure after the fork.

**Test.** `test_forked_child_opens_its_own_connection` in `tests/data/test_object_store_reads.py`, which is expected to fail for Azure.
The mock now keeps connections alive.

**Cost.** A child connects and obtains credentials again.
