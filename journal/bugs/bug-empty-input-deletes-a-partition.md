# An empty input or a partial listing deleted a partition

**Found by** model testers of the clients. The listing was a lead, which a mock of S3 confirmed.

**Symptom.** A repetition of `import_table(stream, overwrite=True)` read an exhausted stream and deleted the partition that it should correct. So did `--overwrite` or `--replace` with a file
that was emptied, and `--replace` after a listing that omitted an object.

**Cause.** No rows under a path, or no entry in a listing, counted as the file's state.

**Fix.** A file without rows replaces no partition, unless `--missing delete` is stated. A stream without rows is refused, because it cannot be told from a consumed one.
Before `--replace` deletes a partition inside the named paths, it requests the file by name, and exits with 4 if that exists.

**Other callers that delete rows.** A table's snapshot without files and a named path without files were already refused. An empty list of selectors or identities deletes nothing.
Expiry follows rows that are present. A temporary dataset is deleted by its name.

**Not changed.** A shorter file still replaces its partition under `--overwrite` or `--replace`, which ask for the rows that it has now.
A repeated `dataset delete` of a whole dataset is a new process with the same arguments as an intended second deletion, so the cluster cannot tell them apart; `--partition IDENTITY` names one object.

**Cost.** A few requests for each object that `--replace` finds removed. A quiet hour must pass an empty table instead of an empty stream.

**Tests.** `tests/files/test_partial_listings.py`, `test_consumed_stream_is_refused`, and `test_refusal` in `tests/protocol/test_import_decision.py`, which takes over the case `empty_correction` that expected the deletion.
