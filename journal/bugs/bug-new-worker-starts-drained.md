# A worker at a retired worker's address started drained

**Found by** a model's review of the [fix for absent workers](bug-import-omits-a-worker.md), and reproduced in the simulator.

**Symptom.** The new worker had the retired one's default id, and was listed as draining. An import does not wait for a drained worker,
so `--on-workers` would omit its files while it was down.

**Cause.** The root kept a drained id after its node had expired.

**Fix.** A worker's drain ends with its expiry, after 10 minutes of absence, in the commit that removes it from the workers with files.
Servers and coordinators stay drained, because a server's drain also decides which replicas count.

**Limits.** A worker that takes the id within those 10 minutes is a restart of the drained one. An id that expired under an earlier
release has no recorded role, and needs `node undrain`.

**Test.** `test_worker_with_the_id_of_an_expired_one_is_not_drained` in `tests/coordinator/maintenance/test_file_workers.py`.

**Cost.** A drained worker that returns after more than 10 minutes receives work again.
