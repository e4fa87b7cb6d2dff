"""Helpers for asyncio code."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Item = TypeVar("Item")
Result = TypeVar("Result")


async def run_blocking(
    function: Callable[Parameters, Result], *args: Parameters.args, **kwargs: Parameters.kwargs
) -> Result:
    """Call function in a thread. A cancelled caller still waits until the thread has returned.

    A lock that the caller holds therefore protects the function's data until the function ends.
    """
    future = asyncio.get_running_loop().run_in_executor(None, lambda: function(*args, **kwargs))
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        future.exception()  # Marks a failure as retrieved; the cancellation takes precedence.
        raise


async def gather_results(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Return all results in order. The first exception cancels the rest and is raised as it is."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    except BaseException:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        raise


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


def has_task_failed(task: asyncio.Future[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


def get_loop_time() -> float:
    return asyncio.get_running_loop().time()
