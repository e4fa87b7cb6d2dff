# A child that was forked during a TLS handshake hung

**Found by** an independent model tester of clients. f43e12c has it too.

**Symptom.** About 1 in 100 children that were forked during another thread's first `Client` call blocked for ever in their own `Client`.

**Cause.** Inferred from their stacks: `ssl` releases the GIL in a handshake, so the child inherited a global lock of OpenSSL.

**Fix.** Forks wait for each step of a client's handshake, which does no I/O, and for the loading of credentials. No child hung in one series
of 40 runs of the tester's script, where four of four series had one before.

**Test.** `test_fork_waits_for_openssl`.

**Open.** A fork from C runs no Python handler before it, so it cannot wait. Another tester saw 3 of 300 such children hang within OpenSSL, and none of 600
before this fix; whether the fix made that likelier is unknown. `test_fork_from_c_waits_for_openssl` is expected to fail.

**Cost.** A process with TLS always has the audit hook of `fork_locks.py`. Not timed. The use of OpenSSL by other libraries is not covered.
