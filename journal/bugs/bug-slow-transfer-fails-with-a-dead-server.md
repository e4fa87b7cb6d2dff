# A slow transfer failed while one of three servers was down

**Found by** an independent model tester of clients, at aba9e37. No release had the bug.

**Symptom.** With one server killed, an import over a link of 1 MB/s exited with 4 after about 20 s.

**Cause.** [An earlier fix](bug-retry-timeout-is-ignored.md) ended a transfer once any server had been silent, and no transfer
had completed, for `--retry-timeout`. The transfer did not have to need that server.

**Fix.** The timeout runs only while the transfer cannot succeed. A write needs a majority of its replicas. A read needs each
of its blobs on a server that answers, which the client asks on the probe's connections.

**Tests.** `tests/client/session/test_slow_transfers.py`.

**Cost.** While a server is silent, each read that takes over 2 s calls the other servers every 2 s.
