# An S3 outage was reported as invalid input

**Found by** an independent model tester, at f43e12c.

**Symptom.** An import from an endpoint that was down exited with 2, so a scheduler did not retry it.

**Cause.** Every `OSError` of a reader became `InvalidInputError`.

**Fix.** Connection failures, throttling and server errors of S3, Google Cloud Storage and Azure raise
`UnavailableError`. Refusals and untrusted certificates have status 2; for GCS, the latter had been an uncaught
`ArrowException`. pyarrow gives the kind only as text.

**Tests.** `test_outage_has_exit_status_4` and `tests/files/test_object_store_outages.py`, with mock endpoints and closed
ports. No real service was tried. Azure's texts for a broken download were taken from the library and not provoked.

**Cost.** None.
