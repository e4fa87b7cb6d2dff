# A node hung forever after a brief lack of address space

**Found by** an independent model tester of request histories, as a lead at b5d6df8.

**Symptom.** After a temporary `RLIMIT_AS`, a worker logged `MemoryError`, stayed alive, and answered nothing. A limit that leaves
room for exactly one thread stack reproduces it.

**Cause.** Thread pools start threads on demand, from the event loop. If a new thread has no memory for its first Python frame, it ends
without reporting its start, and CPython's `Thread.start` waits for that without a timeout.

**Fix.** In a node, `Thread.start` runs under a 60 s alarm, which terminates the process, so that its supervisor can restart it.
An exception hook cannot do that, because it needs a frame too. Starting all threads in advance would add over a dozen to each of up to 1,000 local workers.

**Test.** `tests/cluster/test_thread_start.py`.

**Cost.** Two system calls per thread. A node that is paused for 60 s during a thread's start exits when it resumes.

**Later.** [runtime-patches.md](../runtime-patches.md) replaced the patch of `Thread.start` by a monitoring thread.
