# A retry changed something else, or denied that the change was made

**Found by** independent model testers of clients, histories and commands, at f43e12c, for the first three rows. The others
were found by repeating every command after a lost reply.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated `dataset delete --partition part-0` deleted `archive/part-0` | Without a match by path, file names were matched | The dataset remembers each selector, and the partitions that it left |
| One `model load` committed twice, over a newer promotion | The expiry of its lease cancelled the commit, and repeated it under a new id | Expiry cancels only the writing. The leader decides whether a request that was sent has expired |
| A repeated rollback exited with 2 | It had pushed its own source out of retention | A model remembers where its head came from |
| A repeated `dataset delete` or `model delete` exited with 2 | The name was gone | The root remembers 256 deleted names |
| A repeated `unpin` exited with 2 | Retention had removed the version | A model remembers its last unpinned version |
| A repeated `train` without `--job-id` exited with 2 | The model had an active job: its own | It attaches to an active job with the same options and rows |

**Tests.** The retries in `tests/client/test_concurrent_changes.py`.

**Cost.** Deleting something twice is no longer an error. A name or selector that never matched still is.

**What remains.** A retry is a new process, and nothing tells it from a new command with the same arguments. It deletes what
someone imported under that name in between, and without `--job-id` it trains again if the first job has ended.
`test_retried_deletion_keeps_a_later_import` and `test_retried_training_attaches_to_its_ended_job` are expected to fail.

**The retried deletion is linearizable, and has no fix.** The history is: a deletion commits and exits with 4, an import is acknowledged,
and a second deletion begins and exits with 0. The second begins after the import has ended, so every linearization puts it after the import,
where it deletes the dataset. A dataset that survived it would break the promise that commands act one at a time.
The only other answer is a refusal. But take a second history, in which the user sees the import and deliberately deletes it with the same command.
Both histories have the same commands, messages and stored state, also on the client's machine, so any rule that refuses one refuses the other.
Nor can the leader limit a refusal to deletions whose reply was lost: an acknowledgement can be lost too, and a scheduler would repeat the refused command.
Only an argument can separate them, and one exists: a retry of `--partition IDENTITY` deletes no other rows
(`test_retried_deletion_by_identity_keeps_a_later_import`).

What remained is linearizable: a repetition is a new command. The manual specifies it, and `tests/client/test_repeated_commands.py` asserts it.
