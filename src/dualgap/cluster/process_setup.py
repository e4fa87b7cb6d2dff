"""Process-wide settings of commands, nodes and parsers."""

import asyncio
import contextlib
import ctypes
import gc
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import TextIO

# Parameter numbers from malloc.h.
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
# Halves the scheduling weight of a thread.
NICE_INCREMENT = 3
YOUNG_OBJECT_COUNT, FULL_COLLECTION_SECONDS = 2000, 60.0


def configure_allocator(
    max_reused_bytes: int = 2**25, max_free_bytes: int = 2**27, arena_count: int = 0
) -> None:
    """Make glibc reuse freed memory. Call this before any thread starts.

    By default each large array is mapped and unmapped, and in a virtual machine its page faults
    can take 30 times as long as the arithmetic on it (journal/round-overhead.md). An arena_count
    of 0 keeps the default.
    """
    if sys.platform == "linux":
        libc = ctypes.CDLL(None)
        libc.mallopt(M_MMAP_THRESHOLD, max_reused_bytes)
        libc.mallopt(M_TRIM_THRESHOLD, max_free_bytes)
        libc.mallopt(M_ARENA_MAX, arena_count)


def raise_open_file_limit() -> None:
    """A node or client may have a connection to every node, and the usual soft limit is 1,024."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = 10_240 if hard_limit == resource.RLIM_INFINITY else hard_limit
    with contextlib.suppress(ValueError):  # The hard limit may exceed fs.nr_open.
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def lower_thread_priority() -> None:
    """Give the main thread precedence over this one, and over those that it starts.

    At equal priority, a throttled worker's event loop waited over 1 s for the core of a pass.
    """
    if sys.platform == "linux":  # Other systems have one priority per process.
        with contextlib.suppress(OSError):
            priority = os.getpriority(os.PRIO_PROCESS, os.getpid()) + NICE_INCREMENT
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), priority)


def set_thread_start_timeout(timeout_seconds: float) -> None:
    """Terminate the process with SIGALRM if a thread is still starting after timeout_seconds.

    Thread.start waits forever for a thread that gets a stack, but no memory for its first frame.
    """

    def monitor_threads() -> None:
        previous: set[threading.Thread] = set()
        while True:
            time.sleep(timeout_seconds)
            with contextlib.suppress(MemoryError):
                starting = {thread for thread in threading.enumerate() if thread.ident is None}
                if starting & previous:
                    signal.raise_signal(signal.SIGALRM)
                previous = starting

    threading.Thread(target=monitor_threads, name="thread-monitor", daemon=True).start()


def discard_stream(stream: TextIO) -> None:
    """Redirect stream to /dev/null. Unlike closing, this lets the interpreter flush it at exit."""
    os.dup2(os.open(os.devnull, os.O_RDWR), stream.fileno())


class _ExcludingFinder:
    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name in ("scipy.linalg", "pandas"):
            raise ModuleNotFoundError(f"dualgap does not load {name}", name=name)


def exclude_unused_modules() -> None:
    """Make two optional modules appear not installed. Only dualgap's own processes may call this.

    Numba imports SciPy's BLAS, and pyarrow imports pandas, only to test whether they are installed.
    Each adds 0.2 s or more to a process (journal/runtime-patches.md).
    """
    sys.meta_path.insert(0, _ExcludingFinder())


async def run_rare_collections(after_collection: Callable[[], None] = lambda: None) -> None:
    """Replace the automatic full collections of reference cycles, which stall the event loop.

    With large jobs, each takes 30 to 160 ms, and the default thresholds start one in most bursts
    of requests. A larger young generation also keeps the tasks of short calls out of the old one.
    """
    thresholds = gc.get_threshold()
    gc.set_threshold(YOUNG_OBJECT_COUNT, 4, 2**31 - 1)
    try:
        while True:
            await asyncio.sleep(FULL_COLLECTION_SECONDS)
            gc.collect()
            after_collection()
    finally:
        gc.set_threshold(*thresholds)


@contextlib.contextmanager
def freeze_new_objects() -> Iterator[None]:
    """Exempt the objects that imports and kernel loading create from garbage collection.

    Traversing them would lengthen each collection, and copy their pages in every forked process.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        if was_enabled:
            gc.enable()
