# Concurrent imports of 0.2.0 clients were refused after the upgrade

**Found by** an independent model tester of operations, at aba9e37. No release had the bug.

**Symptom.** Of 40 imports by four clients of 0.2.0 into one dataset, 26 exited with 2. So did concurrent submissions of a job.

**Cause.** The leader refused each request whose names had changed since it began, but only a new client plans it again.

**Fix.** New clients set `Change.retries_conflicts`. Without it, an import that deletes nothing conflicts only with a request
that may delete partitions, since it may have skipped their files. A submission, which the leader evaluates, has no conflicts.
An old client's other changes are still refused after a concurrent one, with the advice to repeat them: applying them lost data.

**Test.** `test_old_client_has_no_conflict_between_additions`.

**Cost.** As in 0.2.0, an old client's abandoned import or submission can take effect after a later command. A deletion takes
two of the 256 names that the root remembers.
`test_abandoned_submission_of_an_old_client_has_no_effect` is expected to fail.
