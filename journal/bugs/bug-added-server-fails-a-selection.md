# Adding a server failed a running penalty selection

**Found by** an independent model tester who checked a record of clients' requests. f43e12c has the bug too.

**Symptom.** With SQLite and a slow worker, a selection failed with "the weights of version 0 ... are not retained" just after servers were added.

**Cause.** The leader stored the weights on a new server, of which the worker learns only from its next heartbeat. The worker found them on no server that it knew,
and that error is final. The workers' shares of `evaluate` and `audit` had the same mistake.

**Fix.** Before such an operation reports a missing blob, the worker awaits the reply to a new heartbeat. If that names another server, or none arrives within about 4 s,
the error is an `UnavailableError`, which callers retry.

**Test.** `tests/operations/test_stale_server_set.py`.

**Cost.** A worker reports a really missing blob up to one heartbeat later. Nothing changes for operations that succeed.
