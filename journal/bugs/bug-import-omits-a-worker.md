# An import on workers omitted a worker's files

**Found by** independent model testers of imports and of recorded histories.

**Symptom.** `import --on-workers` exited with 0 without the files of an absent, undrained worker: if another worker had its address,
after the metadata members had restarted empty, or after 24 hours of absence. `--replace` could then delete its partitions.

**Cause.** A listing was attributed to whichever worker the status had at the called address. The list of workers was only in the
metadata store, and its entries expired by a clock.

**Fix.** `ListWorkerFiles` names its worker, and any other refuses it. The root has the ids of the workers with an import directory. The
leader adds them within a second of their first heartbeat, and before it commits an import. The status lists them while they are absent.
One expires only if it is drained, or if no dataset has rows from it.

**Tests.** `test_worker_with_the_address_and_disk_of_another` in `tests/client/test_worker_volumes.py`, and
`tests/coordinator/maintenance/test_file_workers.py`.

**Cost.** The root, which every round rewrites, grows by the id of each such worker. Their arrival costs up to one commit per second. A
worker that has supplied rows must be drained when it is retired.
