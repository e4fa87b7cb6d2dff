# `ModelReader` hung if gevent had patched only other modules than `threading`

**Found by** an independent model tester of clients and connectors. A regression since f43e12c.

**Symptom.** After `gevent.monkey.patch_all(thread=False)`, the constructor never returned.

**Cause.** `DaemonExecutor` used `queue.SimpleQueue`, which gevent replaces. An idle thread died of `LoopExit`, and still counted as idle.

**Fix.** It imports CPython's class from `_queue`, which gevent does not patch.

**Test.** `test_reader_loads_a_model_if_only_threading_is_unpatched`.

**Cost.** An import of a private module of CPython.
