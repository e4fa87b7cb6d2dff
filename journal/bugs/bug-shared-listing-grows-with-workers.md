# Every worker returned the listing of a shared import directory

**Found by** a model tester, in a review of the design.

**How it showed.** With a shared directory or URI, `import --on-workers` received every file from every worker, expired ones too. A year of 48 files a day on 200 workers took 613 MB on the wire, 1.6 GB of the client's memory and 14 s of its CPU time.

**Cause.** `ListWorkerFiles` returned a whole listing, and the client kept a list of workers for each file. A table's listing was repeated in the same way.

**Fix.** A worker cuts its listing into chunks of about 256 files, and replies with their digests. The client requests each distinct chunk from the first worker that names it, and files with the same workers share one `WorkerGroup`.
A hash of the file's path decides where a chunk ends, so a file that arrives or grows during the listing costs one chunk for each version.

Every worker still lists its directory. That is the only evidence that it has no other files, and all [rules about paths](../file-paths.md) get the same input as before.

| Option | Why not |
|---|---|
| One worker lists for each URI or directory key | It would omit the files of a worker with another endpoint, or with another disk of the same image |
| One digest for a whole listing | Each worker sees another size of a file that is being copied, so all listings would differ |
| Workers omit the expired files | The request would have up to 2^18 keys for each worker, and an expired file at a stored path must be seen |

**Tests.** `tests/client/datasets/test_shared_listings.py`. `test_object_that_is_replaced_between_listings_is_refused` has the same scenario, with the new function.

**Cost.** A worker with a new chunk gets a second call. For 17,520 files, of which 1,352 had not expired, with simulated workers:

| Workers | Version | Received MB | Client's peak MB | Client's CPU seconds |
|---|---|---|---|---|
| 200 | Before | 613 | 1,591 | 13.9, 13.7, 14.8 |
| 200 | After | 3.6 | 70 | 0.18, 0.20, 0.15 |
| 1,000 | After | 5.5 | 76 | 0.29 |
