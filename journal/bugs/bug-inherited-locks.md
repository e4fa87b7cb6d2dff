# A forked child waited for a lock of its parent's threads

**Found by** the model that fixed readers after a fork, by reading the code.

**Symptom.** A child hung in a call or in `close` of an inherited `Client`, in its first import, or in a cached
property such as `Model.weight_density`. This also happened with `os.fork`.

**Cause.** Another thread held the lock of `LoopThread`, that of the fork server, or the one that
`functools.cached_property` of Python 3.11 shares among all instances.

**Fix.** A child takes neither of the first two. The properties that clients use are cached without a lock.

**Test.** The last three tests of `tests/client/session/test_forked_processes.py` block a thread within each lock, and then fork.

**Cost.** Concurrent threads can compute a property twice.

**Not a fault of dualgap.** C code that forks without `PyOS_AfterFork_Child`, which CPython requires, leaves the
interpreter's own locks as they were. A program of two threads that did not import dualgap hung in 5 of 5 such children,
and in 0 of 5 with `os.fork`. Only the caller of `fork` can repair this. `docs/python.md` states the requirement.
