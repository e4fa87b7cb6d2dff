# A command's error omitted the cause of an outage

Found by one failure of `test_error_leads_to_recovery_when_a_machine_does_not_return` on a loaded machine.

**Symptom.** `status` reported only timeouts, without the advice to run `declare-lost`.

**Cause.** The client reported the errors of its last attempt, whose calls the deadline cuts short. This was read in the code; the
failed run's earlier attempts were not recorded.

**Fix.** The error lists the last ten distinct causes of all attempts.

**Test.** `tests/client/test_error_causes.py`.

**Cost.** An error can name a cause that has ended.
