"""Runs a stream of tasks in threads, in order and in bounded memory."""

import os
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar
from weakref import WeakValueDictionary

from dualgap.runtime.cgroups import ROOT_DIRECTORY, read_cpu_quota
from dualgap.runtime.thread_pools import create_thread_pool

Result = TypeVar("Result")
# The stages of a pipeline share their threads. With more threads than cores, the holder of the GIL
# is preempted, and all others wait for it. The keys have the process id, because a forked child
# inherits the executors without their threads.
_executors = WeakValueDictionary[tuple[int, int], ThreadPoolExecutor]()


def count_cores(root_directory: Path = ROOT_DIRECTORY) -> int:
    """Return the number of cores that this process may use, by its affinity and its CPU quota."""
    if not hasattr(os, "sched_getaffinity"):
        return os.cpu_count() or 1
    core_count = len(os.sched_getaffinity(0))
    return min(core_count, read_cpu_quota(root_directory) or core_count)


def run_in_order(tasks: Iterator[Callable[[], Result]], thread_count: int) -> Iterator[Result]:
    """Yield each task's result. Results and exceptions come in the order of a sequential run.

    Unlike Executor.map, this consumes at most thread_count + 1 tasks ahead of the caller.
    A task must not call this function.
    """
    if thread_count <= 1:
        yield from (task() for task in tasks)
        return
    pending: deque[Future[Result]] = deque()
    executor = _executors.setdefault((os.getpid(), thread_count), create_thread_pool(thread_count))
    try:
        while True:
            try:
                pending.append(_submit_task(executor, next(tasks)))
            except StopIteration:
                break
            except Exception as error:
                pending.append(Future())
                pending[-1].set_exception(error)
                break
            if len(pending) > thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        wait(pending)


def _submit_task(executor: ThreadPoolExecutor, task: Callable[[], Result]) -> Future[Result]:
    """Run task in this thread if the main thread has returned, which shuts down all executors."""
    try:
        return executor.submit(task)
    except RuntimeError as error:
        if "cannot schedule new futures" not in str(error):
            raise
    future = Future[Result]()
    try:
        future.set_result(task())
    except Exception as error:
        future.set_exception(error)
    return future
