# A child that was forked during the first lookup of a host name reached no cluster

**Found by** an independent model tester of clients and connectors. f43e12c fails the same script.

**Symptom.** With a host name in the cluster URL, the child's own new `Client` raised `UnavailableError` for every call.

**Cause.** `getaddrinfo` imports `encodings.idna` at its first use, outside `delay_forks`, and the child inherited that module's lock.

**Fix.** `resolving_loop.py` imports it.

**Test.** `test_client_imports_modules_only_while_forks_wait` with `localhost`.

**Cost.** Every client imports the codec.
