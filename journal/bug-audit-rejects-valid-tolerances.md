# The audit rejected valid tolerances

**Found by** an independent model tester of certificates.

**Symptom.** `audit` failed a correct warm start with squared loss, whose older rows had -2^63 in three columns.

**Cause.** The job computed its tolerances from the added rows. The audit's limits came from the factor of all rows, in which the sentinels had absorbed the other values.

**Fix.** The limits include the backward error of that factor.

**Test.** `test_audit_accepts_tolerances_of_rows_without_sentinels`.

**Cost.** For columns that are dependent up to rounding, the audit detects only tolerances above that error. The job's own condition test and its bounds are unchanged.
