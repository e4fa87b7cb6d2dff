# A forked child died of SIGSEGV at exit

**Found by** an independent model tester of the certificate fixes.

**Symptom.** With a host name in a reader's URL, a child that exited before its first poll ended with signal 11.

**Cause.** uvloop resolves names in libuv's thread pool, whose exit handler joins threads that a child lacks. This was
inferred from the fix, not traced.

**Fix.** The event loop of clients and readers resolves names in Python threads.

**Test.** `test_child_exits_normally_after_its_parent_resolved_a_host_name` in `tests/client/session/test_forked_processes.py`.

**Cost.** Up to four threads per client that uses host names.
