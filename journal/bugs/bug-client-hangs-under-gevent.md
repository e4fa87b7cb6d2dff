# `Client` and `ModelReader` hung under gevent

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** After `gevent.monkey.patch_all()`, as in `gunicorn -k gevent`, their constructors blocked the process without a message.

**Cause.** The event loop's thread was a greenlet, and uvloop never yields to gevent's hub.

**Fix.** A loop whose thread has its creator's native id does not run. The constructor raises a `DualgapError` with the cause and the remedy.

**Rejected.** A native thread for the loop alone would still share patched locks, queues and executors with the greenlets.

**Test.** `tests/client/session/test_gevent.py`.

**Cost.** gevent is a development dependency, and remains unsupported.
