# A ModelReader served an old model without an error

Found by independent model testers of scoring and of clients.

**Symptom.** After a fork, one unexpected exception, or the return of the main thread, the reader kept its version with `last_error=None`.

**Cause.** Threads do not survive a fork. The polling thread caught only `DualgapError`. `ThreadPoolExecutor` refuses calls once the main thread has returned.

**Fix.** Every exception becomes `last_error`, and polling continues. A fork handler starts a polling thread in the child, which opens its
own connection at its first poll. The client's event loop uses `DaemonExecutor`, so a `Client` also works after the main thread has returned.

**Tests.** `tests/client/test_reader_polling.py`.

**Cost.** Each forked child of a process with an open reader polls, and downloads new versions.
