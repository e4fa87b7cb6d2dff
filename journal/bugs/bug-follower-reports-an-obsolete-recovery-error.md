# A follower reported the error of an earlier recovery

**Found by** an independent model tester of storage, from the code. It is a regression of 8ca1bfd, and was shown with in-memory servers.

**Symptom.** After a loss of the metadata, a read advised starting servers that had only been down in an earlier outage.

**Cause.** Only a coordinator's own successful recovery cleared the error of its failed one.

**Fix.** Any marked record clears it. Followers confirm one every 10 s.

**Test.** `test_read_omits_the_error_of_a_recovery_that_another_leader_has_completed` in `tests/consensus/test_root_register.py`.

**Cost.** None.
