"""Helpers for asyncio code."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Item = TypeVar("Item")
Result = TypeVar("Result")
# A computation that can be suspended. It yields the number of items processed since its last yield.
Steps = Generator[int, None, Result]
# At a few microseconds of Python code per item, a slice takes about 1 ms.
SLICE_WORK = 512
# A version read needs about 25 iterations of the event loop. An idle one takes 5 microseconds.
ITERATIONS_PER_SLICE = 8
# Encoding and sending a request takes 0.1 to 0.3 ms.
CALLS_PER_SLICE = 8
# More threads than a server's bulk reads and writes may occupy. Each starts when first needed.
_DISK_EXECUTOR = ThreadPoolExecutor(10, "dualgap-disk")


async def run_blocking(
    function: Callable[Parameters, Result], *args: Parameters.args, **kwargs: Parameters.kwargs
) -> Result:
    """Call function in a thread. A cancelled caller still waits until the thread has returned.

    A lock that the caller holds therefore protects the function's data until the function ends.
    """
    return await _run_in_executor(None, lambda: function(*args, **kwargs))


async def run_blocking_if(
    is_long: bool,
    function: Callable[Parameters, Result],
    *args: Parameters.args,
    **kwargs: Parameters.kwargs,
) -> Result:
    """Like run_blocking, but a short call stays in this thread."""
    return await run_blocking(function, *args, **kwargs) if is_long else function(*args, **kwargs)


async def run_disk_operation(
    function: Callable[Parameters, Result], *args: Parameters.args, **kwargs: Parameters.kwargs
) -> Result:
    """Like run_blocking, in separate threads, so that function never waits behind computation."""
    return await _run_in_executor(_DISK_EXECUTOR, lambda: function(*args, **kwargs))


async def _run_in_executor(
    executor: ThreadPoolExecutor | None, function: Callable[[], Result]
) -> Result:
    future = asyncio.get_running_loop().run_in_executor(executor, function)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        future.exception()  # Marks a failure as retrieved; the cancellation takes precedence.
        raise


async def yield_to_requests() -> None:
    """Follows a slice of a long computation. With one iteration, a request that needs many would
    wait for as many slices."""
    for _ in range(ITERATIONS_PER_SLICE):
        await asyncio.sleep(0)


async def run_in_slices(steps: Steps[Result]) -> Result:
    """Return the result of steps, and let other tasks run after every SLICE_WORK items.

    A thread does not help with Python code: the loop would wait for the GIL before each callback.
    """
    item_count = 0
    try:
        while True:
            item_count += next(steps)
            if item_count >= SLICE_WORK:
                item_count = 0
                await yield_to_requests()
    except StopIteration as stop:
        result: Result = stop.value
        return result


async def gather_results(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Return all results in order. The first exception cancels the rest and is raised as it is."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    caller = asyncio.current_task()
    assert caller is not None
    cancellation_count = caller.cancelling()
    try:
        return await asyncio.gather(*tasks)
    except BaseException as error:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        # asyncio.gather drops the caller's cancellation if a task fails at the same time.
        if isinstance(error, Exception) and caller.cancelling() > cancellation_count:
            raise asyncio.CancelledError from error
        raise


async def map_in_slices(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item]
) -> list[Result]:
    """Like gather_results over function(item), for a call to each of hundreds of nodes.

    Starting all calls at once would block the event loop while it encodes and sends them.
    """
    lock = asyncio.Lock()

    async def run_slice(part: list[Item]) -> list[Result]:
        async with lock:
            await yield_to_requests()
        return await gather_results(map(function, part))

    values, size = list(items), CALLS_PER_SLICE
    if len(values) <= size:
        return await gather_results(map(function, values))
    parts = (values[start : start + size] for start in range(0, len(values), size))
    return [result for results in await gather_results(map(run_slice, parts)) for result in results]


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item], limit: int
) -> list[Result]:
    """Like gather_results over function(item), with at most limit calls in progress."""
    semaphore = asyncio.Semaphore(limit)

    async def call_function(item: Item) -> Result:
        async with semaphore:
            return await function(item)

    return await gather_results(call_function(item) for item in items)


def start_shared_task(coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
    """Start a task that callers await through asyncio.shield, and that may outlive them all."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(has_task_failed)  # Marks an exception as retrieved.
    return task


async def await_with_check(
    coroutine: Coroutine[Any, Any, Result], check: Callable[[], None], interval_seconds: float
) -> Result:
    """Await coroutine and call check periodically. An exception from check cancels coroutine."""
    task = start_shared_task(coroutine)
    try:
        while not task.done():
            check()
            await asyncio.wait([task], timeout=interval_seconds)
        return task.result()
    finally:
        task.cancel()


def has_task_failed(task: asyncio.Future[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


def get_loop_time() -> float:
    return asyncio.get_running_loop().time()


class Notifier:
    """Wakes every task that is waiting at the time of a notification."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_waiters(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait_for_notification(self, timeout: float | None) -> None:
        """Return after the next notification, or after timeout seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._event.wait()


class SendWindow:
    """Bounds the bytes in flight. Senders are admitted in order, and a lone one with any size."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self.release_count = 0
        self.is_congested = False  # Set by a sender, until the window is empty.
        self._used_size = 0
        self._lock = asyncio.Lock()
        self._releases = Notifier()

    async def acquire_bytes(self, byte_count: int) -> Callable[[object], None]:
        """Return the callback that releases the bytes, for Task.add_done_callback."""

        def release_bytes(_: object) -> None:
            self.release_count += 1
            self._used_size -= byte_count
            self.is_congested &= self._used_size > 0
            self._releases.notify_waiters()

        async with self._lock:
            while self._used_size and self._used_size + byte_count > self._capacity:
                await self._releases.wait_for_notification(None)
            self._used_size += byte_count
        return release_bytes
