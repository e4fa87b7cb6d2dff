# Open: a late or repeated request without an identity counts as a new one

**Found by** the author of the fixes for [abandoned](bug-abandoned-request-undoes-later-changes.md) and [retried](bug-retry-repeats-or-denies-a-change.md) requests.

**Symptom.** An HTTP change without `?revision=` that a proxy delivers late undoes later changes. `train` without `--job-id`, retried after
its first job has ended, trains again and publishes further versions.

**Cause.** Each has the content of a deliberate new request, so no coordinator can tell them apart.

**Rejected.** Requiring `?revision=` or `--job-id` breaks programs that follow the released documentation. Attaching to an ended job
would ignore a deliberate second training, such as one that continues after `--max-rounds`.

**Tests.** The last two of `tests/client/test_known_limits.py`, which are expected to fail.
