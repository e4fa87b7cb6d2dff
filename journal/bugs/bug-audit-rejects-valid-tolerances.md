# The audit rejected valid tolerances

**Found by** an independent model tester of certificates.

**Symptom.** `audit` failed a correct warm start with squared loss, whose older rows had -2^63 in three columns.

**Cause.** The job computed its tolerances from the added rows. The audit's limits came from the factor of all rows, in which the sentinels had absorbed the other values.

**Fix.** The job also uses the factor of all rows. A first fix loosened the limits instead, and [accepted too much](bug-audit-accepts-large-tolerances.md).

**Test.** `test_audit_accepts_tolerances_of_rows_without_sentinels`.

**Cost.** See that file.
