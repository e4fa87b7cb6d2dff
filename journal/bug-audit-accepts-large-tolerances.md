# The audit accepts tolerances that no proof covers

**Found by** an independent model tester of certificates, through direct calls. Open.

**Symptom.** For start and end timestamps within a second, the audit's limit is 24 times the proven tolerance at 1e5 rows of 4 dense columns,
and 2,400 times at 1e7 rows. A correct job has tolerances of 0 in these cases, so no gap is false. The audit would miss a faulty job's.

**Cause.** The [fix for valid tolerances](bug-audit-rejects-valid-tolerances.md) adds the factor's worst-case error, which grows with the row count.

**Left to try.** Bound the actual rounding error, or compute the factor from rows that are grouped by magnitude.

**Test.** `tests/solver/test_audit_tolerance_limits.py` is expected to fail.
