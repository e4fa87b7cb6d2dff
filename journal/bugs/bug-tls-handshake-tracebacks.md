# Outages caused tracebacks of TLS handshakes

**Found by** an independent model tester, at f43e12c.

**Symptom.** Nodes and clients logged tracebacks when a peer reset a new connection.

**Cause.** uvloop reports a write to the closed transport, and the error of a handshake whose caller was cancelled. A
log filter omitted only some of these, and only on nodes.

**Fix.** The event loops of nodes and clients share an exception handler that omits both. The call still fails with its
cause.

**Tests.** `test_reset_before_the_handshake_logs_nothing`.

**Cost.** None.
