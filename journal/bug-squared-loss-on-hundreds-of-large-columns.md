# Squared loss can miss its gap on hundreds of large columns, without any small ones

**Found by** an independent model tester of certificates, at f91ff84.

**Symptom.** Three jobs with 258 to 400 columns of 1e9 to 1e12 had not reached a gap of 1e-6 after 300 rounds. No bound was false.
A lasso on 3,001 rows and 400 columns near 5e12, of which 0.5% are nonzero, then had an objective of 0.416 and a dual bound of 7e-7.

**Cause.** Not established. The dual bound stays near 0, as in `bug-dual-grid-too-coarse.md`. The same job with 150 columns certifies,
and another input with 400 columns took 95 rounds.

**Open.** No fix was attempted. `tests/solver/test_known_issues.py` has an expected-failure test, which stops after 100 rounds.
