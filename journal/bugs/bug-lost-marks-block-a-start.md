# A cluster whose servers had lost only their marks did not start

Found by `test_etcd_data_and_marks_each_hold_the_root` in `tests/compatibility/test_fixtures.py`, before any release.

**Cause.** Witnesses without marks had just been made to wait, because they may be erased former witnesses.

**Fix.** They vote if a server still has the root that etcd names. Erased servers do not have it.

**Cost.** A server that has lost its mark but kept an outdated root can confirm a rollback to it, if the current witnesses are all down and
no running coordinator knows them (`bug-empty-servers-found-a-new-cluster.md`).
