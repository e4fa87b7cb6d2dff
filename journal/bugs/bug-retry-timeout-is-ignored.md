# Commands ignored `--retry-timeout`, in both directions

**Found by** independent model testers of clients and commands, at f43e12c.

**Symptom.** While a server restarted, `audit`, `evaluate`, `model load` and `train FILE --warm-start` exited with 4 at once.
With a paused server, `export --retry-timeout 3` took 120 s.

**Cause.** The option applied only to calls of coordinators and workers. Each transfer of a blob had a fixed timeout, and
only some were retried. Reading the code showed two more cases: the last call of a coordinator got a full timeout of its
own, and waiting for a job took 20 times the option.

**Fix.** A client's transfers all pass through `RetryingBlobClient`. A slow transfer is no outage, so it has no shorter
timeout. While it is pending, the client probes the servers on other connections, and gives up once a server has been
silent, and no transfer has completed, for the timeout ([since narrowed](bug-slow-transfer-fails-with-a-dead-server.md)).
Operations on workers end when too few servers for a commit answer.
Calls of coordinators share one deadline. A given timeout also applies while waiting for a job; the default there is still 300 s.

**Tests.** `test_transfers_are_retried` and `test_paused_node_ends_a_call_after_retry_timeout`.

**Cost.** During an import, an audit or an evaluation, the client connects to every server every 2 s. A command can exceed
the timeout by that interval. `train --retry-timeout 60` now leaves its job after an outage of 60 s instead of 1,200 s.
