# Forked children shared their parent's connection to an object store

**Found by** an independent model tester of clients and connectors. The model that fixed it found the Azure case.

**Symptom.** After a parent had scored an `s3://` or `gs://` object, its children stalled, or read each other's responses and
refused intact objects. f43e12c has this bug.

**Cause.** The cached file system, with its open sockets, was inherited.

**Fix.** The process id is part of the cache key.

**Azure.** With that fix, a child's new file system still used the parent's socket, because the Azure SDK has one connection pool
per process. Destroying the parent's file system before the fork did not close the socket either, and pyarrow has no option for the pool.
Closing the child's inherited sockets was rejected, because the SDK's cannot be told from the application's. So a child of a process that
has opened an Azure URI refuses Azure URIs before any request, and names the remedies: the `spawn` start method, or a first read after the fork.
A parent that has used pyarrow's `AzureFileSystem` only outside this package cannot be detected.

**Test.** `test_forked_child_opens_its_own_connection` and `test_forked_child_refuses_the_azure_connections_of_its_parent`
in `tests/files/test_object_store_reads.py`.
The mock now keeps connections alive.

**Cost.** A child connects and obtains credentials again. The refusal also stops children that read from Azure one at a time,
because a child cannot know what its parent and siblings do.
