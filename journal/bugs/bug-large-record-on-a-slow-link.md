# A large dataset record is unreadable on a slow link

**Found by** a model tester, on real processes.

**Symptom.** With 20,000 files, a link of 50 Mbit/s and a restarted coordinator, `dataset show` and `train` always exit with status 4.

**Cause.** `StateReader._read_cached_record` gives every record 2 s, although its bytes keep arriving, and each retry starts over.

**Fix.** Every read of blobs times out only after an interval of its timeout without progress, or after 60 times that. Progress is a reply to the read itself,
or bytes of a slow transfer, behind which it may wait. The clients had that rule already, and it moved from them into `HedgedRead`. A longer timeout would have
delayed the error for a silent server, and failed on a slower link.

**Tests.** `tests/coordinator/state/test_slow_record_reads.py`.

**Cost.** A read whose server falls silent fails one to two timeouts after its last reply, and later while other slow transfers of that process progress.
