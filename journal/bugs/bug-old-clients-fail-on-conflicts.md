# Concurrent imports of 0.2.0 clients were refused after the upgrade

**Found by** an independent model tester of operations, at aba9e37. No release had the bug.

**Symptom.** Of 40 imports by four clients of 0.2.0 into one dataset, 26 exited with 2. So did concurrent submissions of a job.

**Cause.** The leader refused each request whose names had changed since it began, but only a new client plans it again.

**Fix.** New clients set `Change.retries_conflicts`. Without it, an import that deletes nothing conflicts only with a request
that may delete partitions, since it may have skipped their files. A submission conflicts only if it would create a job, and another
request has meanwhile given its model a job or changed its versions. Refusals and attachments do not count, because concurrent submissions cause them.
An old client's other changes are still refused after a concurrent one, with the advice to repeat them: applying them lost data.

**Tests.** `test_old_client_has_no_conflict_between_additions` and `test_abandoned_submission_of_an_old_client_has_no_effect`.

**Cost.** A deletion or a change of a model takes one more of the 256 names that the root remembers.

**Open.** As in 0.2.0, an old client's abandoned addition can take effect after a later addition. Its abandoned submission can do so after a change of its datasets,
a refused cancellation, or changes of 256 other names. The leader receives the same bytes from a client that is still waiting, which does not retry, so it
would have to refuse both. `test_abandoned_addition_of_an_old_client_has_no_effect` is expected to fail.

Closed by [protocol-version.md](../protocol-version.md): old programs are refused.
