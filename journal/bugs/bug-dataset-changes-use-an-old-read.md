# Concurrent changes of a dataset lost partitions

**Found by** independent model testers of histories, imports and commands, at f43e12c. 53 of 162 recorded histories of
datasets were not linearizable.

**Symptom.** All of these exited with 0, without any fault:

- `--keep-last 1` that overlapped `--replace` deleted the whole dataset.
- An import that overlapped a deletion stored only some of its files.
- `--on-workers --replace` deleted an import that had been acknowledged while it ran.
- Two first imports created a dataset with two different weight columns.

**Cause.** The client chose the partitions to skip, keep and delete, and the specification, from a read. The leader applied
that choice to whatever the dataset had become.

**Fix.** The client counts the responses before it reads, and the leader
[refuses the request](bug-abandoned-request-undoes-later-changes.md) if the name has changed since. The client then plans
again. It reuses the partitions that it has written, unless the dataset's specification has changed. A worker's listing
never deletes a partition that is newer than the listing. `import` and `dataset delete` report the state that they
committed; `import` used to read it again, and exited with 2 if the dataset had been deleted by then.

**Tests.** `tests/client/test_concurrent_changes.py` forces each order. `tests/faults/test_datasets.py` searches for a
serial order of three clients' calls and replies while coordinators are paused and killed.

**Rejected.** Sending `keep_last` to the leader. A leader of f43e12c ignores unknown fields, and would delete the dataset.

**Cost.** Two more linearizable reads for an import that writes rows.
