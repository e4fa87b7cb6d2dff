# Open: a forked child aborts if it closes its reader's descriptors

**Found by** a model's review of the fixes for forks, and reproduced on real processes.

**Symptom.** A child inherits an open `ModelReader`, and closes all its descriptors after the reader's first poll. It dies of SIGABRT.

**Cause.** The reader [polls in the child](bug-reader-stops-polling.md) through a new event loop, and libuv aborts without its epoll descriptor.

**Why it remains.** With another event loop, the reader would instead write to whichever file reuses its socket's number. Polling only after
the first use would serve an old model to an idle child's first request. Neither was tried.

**Failed attempt.** A prototype opened and closed the event loop and the connection for each poll. It passed the test, but only because no
poll was in progress: during one, the descriptors are open as before, so a repeatable abort would become a rare one. A poll also took 8.9 instead
of 0.44 ms without TLS, in every child of a serving process. It was not kept.

**Remedy.** Close the descriptors at once, or close the reader first.

**Test.** `test_forked_child_may_close_its_descriptors` in `tests/client/test_known_issues.py` is expected to fail.
