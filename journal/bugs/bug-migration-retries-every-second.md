# The migration of a version with lost blobs was retried every second

**Found by** a review of the certificate fixes, as a suspicion. The test below reproduced it in virtual time.

**Symptom.** The leader tried 3,000 times in 3,000 s to migrate a version of 0.1.0 whose blobs were lost, and logged a
warning each time.

**Cause.** Only a format error ended the retries, and their interval was constant.

**Fix.** Each version's interval doubles without a limit. A change of the available servers, which may have restored the
blobs, resets it.

**Test.** `tests/migrations/test_weight_migration.py`.

**Cost.** After a failure that ends without a change of the servers, the migration can be late by as long as the failure
lasted.
