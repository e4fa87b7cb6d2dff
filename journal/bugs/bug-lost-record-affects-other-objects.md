# One lost record failed unrelated jobs and commands

**Found by** independent model testers of nodes and of operations, at f43e12c. The job archive was found while fixing it.

**Symptom.** A lost manifest of the newest model failed every later job. A dataset with a lost record could not be deleted,
and made `dataset list` and `train FILE` exit with 4. A lost job archive refused every submission.

**Cause.** A job read the newest manifest only to guess what workers cache, but failed with it. A missing record always
counted as an outage, and a deletion first read the record.

**Fix.** The guess is optional. `StateReader` raises `LostRecordError` if all registered and committed servers twice
report no copy of a record that the latest root references. A lost dataset is listed without partitions, is deleted
without its record, and refuses other uses with the remedy. Lists omit a lost archive or round history. A lost archive
is replaced once 16 more jobs have finished.

**Test.** `tests/faults/test_lost_records.py`.

**Rejected.** Collecting garbage beside a lost record. Its disk may return, and the blobs that it references would be gone.

**Cost.** Garbage collection still waits until the damaged dataset or model is deleted, or the archive is replaced
or removed (`bug-lost-job-record-stays-missing.md`). The id
of a job in a lost archive can be submitted again. `ListDatasets` has a new optional field.

**Why garbage collection waits.** The references of a lost record are unknown, and its disk may return. Stamps do not bound them, because
writing the same content again raises a blob's stamp. So any deletion could remove acknowledged rows.
