"""A thread pool that still works after the main thread has returned.

ThreadPoolExecutor then refuses all calls, although the process's other threads may keep serving.
"""

import threading
from _queue import SimpleQueue  # gevent replaces queue.SimpleQueue with one for greenlets.
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any


class DaemonExecutor(Executor):
    """Only one thread may call submit and shutdown."""

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._calls: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._idle_threads = threading.Semaphore(0)
        self._threads: list[threading.Thread] = []

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        if not self._idle_threads.acquire(False) and len(self._threads) < self._max_thread_count:
            thread = threading.Thread(target=self._run_calls, name="dualgap-executor", daemon=True)
            thread.start()
            self._threads.append(thread)
        future: Future[Any] = Future()
        self._calls.put(partial(_resolve_future, future, partial(function, *args, **kwargs)))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        for _ in self._threads:
            self._calls.put(None)
        for thread in self._threads if wait else ():
            thread.join()

    def _run_calls(self) -> None:
        while call := self._calls.get():
            call()
            del call  # An idle thread must not keep the arguments and the result alive.
            self._idle_threads.release()


def _resolve_future(future: Future[Any], function: Callable[[], Any]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)
