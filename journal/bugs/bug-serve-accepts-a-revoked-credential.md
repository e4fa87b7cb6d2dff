# `serve` accepts a revoked credential

**Found by** a model tester.

**Symptom.** After the documented renewal, a running `serve` refused the new credentials and kept serving new versions to the revoked ones.

**Cause.** Its reader reloaded the files, but its listener had loaded them once.

**Fix.** It compares the four files every second. Once they have changed and can be loaded, it opens a new listener on the same socket, which also closes the connections of the former credentials. Reloading only the context would have left those open.

**Tests.** `test_replaced_credentials_are_revoked`.

A second model tester opened a TCP connection before the renewal and shook hands after it, which was served. A closed listener now refuses its late connections.
