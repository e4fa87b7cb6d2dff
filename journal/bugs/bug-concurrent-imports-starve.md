# Hundreds of concurrent imports into one dataset took minutes

**Found by** an independent model tester of clients, at aba9e37. No release had the bug.

**Symptom.** 256 clients that each imported a matrix of two rows took 168 s, against 11 s at f43e12c.

**Cause.** Each commit makes the other imports' plans stale. All matrices have the name `matrix`, so each new partition
became a possible prefix of every other, whose client then wrote its rows again, without a backoff. After a refused request,
the backoff was at most 0.5 s, however many clients competed.

**Fix.** A matrix has no prefixes, which only a file's parser compares. A plan that keeps becoming stale counts as a conflict.
The backoff is a multiple of the attempt's duration, up to 15 s. Additions still conflict, because an abandoned import must
not take effect after a later one.

**Failed attempt.** With only the longer backoff after a refusal, the 256 imports had not finished after 100 s.

**Tests.** `tests/protocol/test_conflict_backoff.py` and `test_conflict_does_not_write_a_matrix_again`.

**Cost.** Imports into one dataset still commit one plan at a time, and one that has lost repeatedly can idle for up to 15 s.
