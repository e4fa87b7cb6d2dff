# The audit accepted tolerances that no proof covered

**Found by** an independent model tester of certificates, through direct calls.

**Symptom.** For start and end timestamps within a second, the audit's limit was 24 times the proven tolerance at 1e5 rows of 4 dense columns,
and 2,400 times at 1e7 rows. A correct job has tolerances of 0 in these cases, so no gap was false. The audit would have missed a faulty job's.

**Cause.** A job could prove its tolerances from any subset of its rows, which the audit does not know. The
[fix for valid tolerances](bug-audit-rejects-valid-tolerances.md) therefore added the factor's worst-case error to the limits.

**Fix.** A job takes its tolerances only from one step that covers all rows: the statistics, or else the first pass of all workers.
The audit subtracts its factor's worst-case error. The job's safety factor leaves room for twice the job's own error.

**Test.** `tests/solver/test_audit_tolerance_limits.py`.

**Cost.** An incremental warm start gets its tolerances a round later, and none if only its added rows would prove them; a cold job has none then either.
With squared loss and large values, a job whose statistics took several rounds scans its dense columns once more.
