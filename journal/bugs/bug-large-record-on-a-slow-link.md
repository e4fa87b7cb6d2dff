# A large dataset record is unreadable on a slow link

**Found by** a model tester, on real processes.

**Symptom.** With 20,000 files, a link of 50 Mbit/s and a restarted coordinator, `dataset show` and `train` always exit with status 4.

**Cause.** `StateReader._read_cached_record` gives every record 2 s, although its bytes keep arriving, and each retry starts over.

**Open.** `test_dataset_record_is_read_while_its_bytes_arrive` in `tests/coordinator/state/test_known_issues.py` is expected to fail. It runs in
virtual time, and passes on a fast link or with a longer timeout.
