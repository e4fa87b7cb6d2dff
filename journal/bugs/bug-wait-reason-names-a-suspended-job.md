# A wait reason calls a suspended job running

**Found by** a model tester.

**Symptom.** With three priorities, the lowest job waited because the middle one "is running".

**Cause.** The reason named the first job with any higher priority.

**Fix.** It names the one with the highest. Which jobs wait is unchanged.

**Tests.** `test_wait_reason_names_no_suspended_job`.
