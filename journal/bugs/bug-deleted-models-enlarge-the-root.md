# Every deleted model enlarges the root for ever

**Found by** a model tester, by reading. The simulator repeats it.

**Symptom.** A model's record stays after its deletion, so that its numbers only increase. With an hourly name that has a timestamp, the root grows by 1.4 MB a year. Every commit writes it to
each replica, and encoding and decoding it takes 13 ms.

**Tried and undone** (85ae21d4). Beyond 64 records without versions, the leader moved them to a blob. A model tester showed that with SQLite the loss of that blob's one server then reissued version numbers,
without a warning. The root survives such a loss, so the growth is the smaller harm.

**Rejected.** Forgetting old records needs a floor for the numbers of all unknown names, so a new model would not start at version 1. The archive of jobs is rewritten after every job.
Untried: that blob, with such a floor only after its loss.

**Open.** `test_deleted_models_leave_the_root` is expected to fail. `delete_model(is_temporary=True)` keeps no record.
