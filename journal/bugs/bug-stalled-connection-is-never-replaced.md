# A stalled connection was never replaced

**Found by** an independent model tester of clients, at f43e12c.

**Symptom.** A TCP proxy stopped forwarding its open connections, while new ones worked. `ModelReader` kept its old version,
and every call of a `Client` failed, for as long as the proxy kept them open.

**Cause.** A connection failed only if its pings were not acknowledged, and the proxy's kernel acknowledged them.

**Fix.** Once abandoned calls have waited 10 s in total without a received byte, new calls use a new connection. Pending
calls stay on the old one, because its peer may only be busy. This applies to nodes too.

**Test.** `tests/transport/test_stalled_connections.py`.

**Cost.** A clock reading for each received buffer, and a new connection to a paused peer every 10 s.
