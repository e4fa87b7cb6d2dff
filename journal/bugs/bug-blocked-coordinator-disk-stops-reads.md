# A coordinator's blocked disk stopped its reads and commits

**Found by** an independent model tester of recovery, from the code. The fix in `bug-empty-servers-found-a-new-cluster.md` caused it.

**Symptom.** In a unit test, `KnownRecordFile.save_record` never returned. Every read and commit with etcd awaits it.

**Cause.** The write of the known record, at a change of the witnesses, and its first read had no timeout.

**Fix.** Callers wait for at most 1 s per change, and the write continues in the background.

**Test.** `tests/consensus/test_known_record.py`.

**Cost.** With such a disk, the record can be outdated, as it already could after a write error.
