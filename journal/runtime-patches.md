# Patches of Python and Numba

Release 0.3.0 changed six things that belong to Python or to Numba. A review asked to remove each one whose job a public interface or a
library can do. Times are from eight cores of a shared virtual machine, with Python 3.11 and Numba 0.68.

## Removed

| Patch | Replacement | Cost |
|---|---|---|
| `Thread.start` ran under an alarm in nodes | A thread lists the threads every 30 s, and ends the node if it finds the same unstarted one twice | One idle thread per node. A pause during a thread's start no longer ends the node |
| The lock of `functools.cached_property` was overwritten | A subclass with its own `__get__` | None |
| An audit hook in the user's process, which Python cannot remove, let a signal cancel a waiting fork | None. The fork handler keeps waiting after the signal, so the child is intact | Python prints and discards the signal handler's exception. That already happened with `preexec_fn`. It has an upgrade step and a known issue |

- A watchdog of the event loop, such as `faulthandler.dump_traceback_later`, was rejected: it would also end a node that is paused or swapping,
  and `faulthandler` starts a thread at each renewal, which is the operation that fails.
- `threading.enumerate` includes threads that are starting, although its documentation says otherwise. `tests/cluster/test_thread_start.py` fails if that changes.
- To deliver the signal after the fork, a fork handler would have to replace the user's signal handlers, which resets `siginterrupt`. That is more intrusive than the hook.

## Kept

| Patch | Where | Why |
|---|---|---|
| A finder in `sys.meta_path` hides pandas and `scipy.linalg` | dualgap's own processes | It is the documented hook. With pandas installed and visible, `train` of 200 CSV rows took 2.36 to 2.56 s instead of 1.88 to 2.11, and `predict` 1.00 to 1.28 s instead of 0.68 to 0.74 (three alternating runs) |
| `ThreadPoolExecutor._work_queue` gets CPython's `SimpleQueue` | dualgap's own pools | 0.3.0 promises to work if gevent has patched everything but `threading`, and the executor takes no queue. `DaemonExecutor` is no substitute: Python does not join its threads, so pyarrow could be running in one at exit |
| Subclasses of Numba's cache and code library | dualgap's own kernels | Numba's cache ignores changes in a callee's file, raises on a full disk or a truncated file, and ignores a read-only directory. Subroutines save a sixth of the [compilation](compile-time.md) |
| Numba's function ids are random | The process | Two cached closures were [linked as one](compile-time.md#two-closures-were-linked-as-one) |
| A fork holds Numba's compiler lock | The process | A child that inherits it locked hangs in its first prediction |

- `sys.modules["pandas"] = None` is the documented way to fail an import, and [failed again](pipeline.md#wrong-guesses). Cython's import returns that `None`, so pyarrow raised
  `AttributeError: 'NoneType' object has no attribute '__version__'` in every CSV import.
- `NUMBA_CACHE_DIR` with a digest of the source, or `NUMBA_CACHE_LOCATOR_CLASSES`, would fix only the stale code, and would also move the user's own kernels.
- The dependency now has an upper bound, because these classes are private. Raise it when `tests/runtime` passes with the next Numba.

## The crash at exit

uvloop [crashes](bugs/bug-open-client-crashes-at-exit.md) if an event arrives after Python's finalization. An exit handler cannot close the clients,
because handlers that were registered earlier run later and may use them. But `atexit` releases its handlers after the last one has returned, and before
the finalization. The finalizer of dualgap's handler then blocks each loop's thread on a lock. Closing the clients there would raise in the user's daemon threads, which print tracebacks.
The first version refused all calls after that, and 9 of 60 programs with busy daemon threads printed an error. Now only the exiting thread is refused.

## One retry loop

`retry_operation` takes a policy that maps an error and the attempt's duration to a delay. Requests, the root register, SQLite, conflicts and a node's join use it,
with their former delays, so 100 seeds of the simulator keep their trace hash. `tenacity` would need the injected clock and sleep, and the same policies, so it would save only the loop's eight lines.
The reader of object stores keeps its own loop, because it is a synchronous generator that resumes in the middle. So does a worker's call of a shard,
which a move of that shard interrupts.
