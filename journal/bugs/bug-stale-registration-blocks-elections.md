# The registration of a replaced coordinator blocked every election

**Found by** an independent model tester of operations. The fix in `bug-old-coordinator-cannot-read-root.md` caused it.

**Symptom.** An upgrade replaced a coordinator by one with another id and address, and the old address was an alias of the new one.
Every election ended with "runs an earlier release; upgrade it".

**Cause.** Any reply at the registered address counted as one of an old coordinator, even the candidate's own.

**Fix.** The candidate first asks which process answers, and ignores it if it reads the current records.

**Test.** `test_coordinator_leads_at_an_alias_of_an_old_coordinator` in `tests/compatibility/test_upgrade_order.py`.

**Cost.** One more call per old registration and election.
