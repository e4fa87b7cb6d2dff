# `ModelReader` hung if gevent had patched only other modules than `threading`

**Found by** an independent model tester of clients and connectors. A regression since f43e12c.

**Symptom.** After `gevent.monkey.patch_all(thread=False)`, the constructor never returned.

**Cause.** `DaemonExecutor` used `queue.SimpleQueue`, which gevent replaces. An idle thread died of `LoopExit`, and still counted as idle.

**Fix.** It imports CPython's class from `_queue`, which gevent does not patch.

**Test.** `test_reader_loads_a_model_if_only_threading_is_unpatched`.

**Cost.** An import of a private module of CPython.

**Second fix.** An independent model tester of clients found that `audit_version` still hung, and that `import_files` raised a `TypeError`. The pools for
kernels and parsing now get the same queue, through a private attribute of `ThreadPoolExecutor`. An import of files is refused with its remedy if
`socket` or `subprocess` is patched: the parsers' fork server would get a non-blocking socket, and gevent's `Popen` works only in the main thread.
Refusing every such `Client` was rejected, because its other calls work. The tests are the last two of `tests/client/session/test_gevent.py`.
