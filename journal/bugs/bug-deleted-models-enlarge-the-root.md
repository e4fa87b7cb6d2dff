# Every deleted model enlarges the root for ever

**Found by** a model tester, by reading. The simulator repeats it.

**Symptom.** A model's record stays after its deletion, so that its numbers only increase. With an hourly name that has a timestamp, the root grows by 1.4 MB a year. Every commit writes it to
each replica, and encoding and decoding it takes 13 ms.

**Fix.** Once the root has more than 64 records without versions, the leader moves them to a blob, `Root.model_archive`. A change that names such a model first returns its record to the root,
so no transition needs the blob. A backup has all records in its root, as before, and a restore compares with the archived ones too.

**Cost.** Reusing an archived name takes one more commit. The blob is rewritten once in 65 deletions. If all its replicas are lost, those names start again at version 1, and the next deletion removes the reference.

**Rejected.** Forgetting old records needs a floor for the numbers of all unknown names, so a new model would not start at version 1. The archive of jobs is rewritten after every job.

**Tests.** `tests/coordinator/state/test_deleted_models.py`. The simulator's extension `selections` archives each record at once.
