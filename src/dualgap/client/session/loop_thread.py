"""An event loop in a private thread, through which synchronous code runs coroutines."""

import asyncio
import atexit
import os
import threading
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError, Future
from typing import Any, TypeVar

from dualgap.client.session.daemon_executor import DaemonExecutor
from dualgap.client.session.resolving_loop import ResolvingLoop
from dualgap.errors import DualgapError
from dualgap.runtime.parallel import count_cores
from dualgap.transport.event_loop import create_event_loop

Result = TypeVar("Result")
SPARE_THREAD_COUNT = 8
SUSPEND_TIMEOUT_SECONDS = 1.0
_LOOP_THREADS: "weakref.WeakSet[LoopThread]" = weakref.WeakSet()


class LoopThread:
    """release_resources runs on the loop at close, after pending calls have been cancelled."""

    def __init__(self, release_resources: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._release_resources = release_resources
        self._process_id = os.getpid()
        self._loop = create_event_loop(ResolvingLoop)
        self._loop.set_default_executor(DaemonExecutor(count_cores() + SPARE_THREAD_COUNT))
        self._stop_event = asyncio.Event()
        self._lock = threading.Lock()
        self._futures: set[Future[Any]] = set()
        self._is_closed = False
        self._suspending_thread_id: int | None = None
        self._creator_native_id = threading.get_native_id()
        self._thread = threading.Thread(target=self._run_loop, name="dualgap-client", daemon=True)
        self._thread.start()
        if self._thread.native_id == self._creator_native_id:
            self._loop.close()
            raise DualgapError(
                "dualgap needs native threads, but gevent or eventlet has patched threading; "
                "use `gunicorn -k gthread`, or a process without monkey patching"
            )
        _LOOP_THREADS.add(self)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        """Thread-safe. A KeyboardInterrupt in the caller cancels the coroutine."""
        with self._get_lock():
            if not self._is_running():
                coroutine.close()
                raise DualgapError("the client is closed, or was created before a fork")
            future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
            self._futures.add(future)
        try:
            return future.result()
        except CancelledError:
            raise DualgapError("the client was closed during the call") from None
        finally:
            with self._lock:
                future.cancel()
                self._futures.remove(future)

    def close(self) -> None:
        with self._get_lock():
            if not self._is_running():
                return
            self._is_closed = True
            for future in self._futures:
                future.cancel()
            self._loop.call_soon_threadsafe(self._stop_event.set)
        self._thread.join()

    def suspend(self) -> None:
        """Block the loop for ever, and close it for the calling thread.

        The calls of daemon threads block too, because an exception would print a traceback.
        """
        is_suspended = threading.Event()

        def block_thread() -> None:
            is_suspended.set()
            threading.Event().wait()

        with self._get_lock():
            if self._is_running():
                self._loop.call_soon_threadsafe(block_thread)
                is_suspended.wait(SUSPEND_TIMEOUT_SECONDS)
                self._suspending_thread_id = threading.get_ident()

    def _get_lock(self) -> threading.Lock:
        """A forked child may have inherited the lock from a thread that it does not have."""
        return self._lock if self._process_id == os.getpid() else threading.Lock()

    def _is_running(self) -> bool:
        """After a fork from C, is_alive still reports the threads of the parent."""
        is_closed = self._is_closed or self._suspending_thread_id == threading.get_ident()
        return not is_closed and self._process_id == os.getpid() and self._thread.is_alive()

    def _run_loop(self) -> None:
        if threading.get_native_id() == self._creator_native_id:
            return  # In a greenlet, uvloop would block all others.
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stop_event.wait())
            runner.run(self._release_resources())


class _ExitHandler:
    """Suspends the open loops, because uvloop crashes at an event after Python's finalization.

    Exit handlers that were registered earlier run later, and may still use a client. So this acts
    in its finalizer: atexit releases its handlers when all of them have returned.
    """

    _is_exiting = False

    def __call__(self) -> None:
        self._is_exiting = True

    def __del__(self) -> None:
        if self._is_exiting:
            for loop_thread in list(_LOOP_THREADS):
                loop_thread.suspend()


atexit.register(_ExitHandler())
