# An S3 outage was reported as invalid input

**Found by** an independent model tester, at f43e12c.

**Symptom.** An import from an endpoint that was down exited with 2, so a scheduler did not retry it.

**Cause.** Every `OSError` of a reader became `InvalidInputError`.

**Fix.** Connection failures, throttling and server errors of S3 raise `UnavailableError`. Refusals and untrusted
certificates keep status 2. pyarrow gives the kind only as text, and the texts of other object stores are not
recognized.

**Tests.** `test_outage_has_exit_status_4`.

**Cost.** None.

**Remaining.** An outage of GCS or Azure still exits with 2. `tests/data/test_object_store_outages.py` has a strict xfail for
each, with a mock endpoint that answers with HTTP status 503.
