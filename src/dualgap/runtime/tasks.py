"""Tasks that outlive their caller, and calls that concurrent callers share."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Container, Coroutine
from typing import Any, Generic, TypeVar

from dualgap.errors import DualgapError
from dualgap.runtime.concurrency import get_loop_time, has_task_failed, start_shared_task

logger = logging.getLogger(__name__)
Item = TypeVar("Item")
Result = TypeVar("Result")


def _log_failure(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (error := task.exception()):
        is_expected, name = (
            isinstance(error, DualgapError),
            getattr(task.get_coro(), "__qualname__", ""),
        )
        level, trace = (logging.DEBUG, None) if is_expected else (logging.ERROR, error)
        logger.log(level, "background_task_failed task=%s error=%r", name, error, exc_info=trace)


class TaskSet:
    """Keeps tasks alive until they end. Nobody awaits a background task.

    Used as a context manager, it cancels the remaining tasks on exit.
    """

    def __init__(self) -> None:
        # A dict iterates in insertion order, which keeps simulations deterministic.
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def __enter__(self) -> "TaskSet":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.cancel_tasks()

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    def start_background_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Its exception is logged. A DualgapError, as from a failed call, has the level debug."""
        task = self.start_task(coroutine)
        task.add_done_callback(_log_failure)
        return task

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def join_tasks(self) -> None:
        while self._tasks:
            await asyncio.wait([next(iter(self._tasks))])

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        has_task_failed(task)  # Marks an exception as retrieved.


class CompletionQueue(Generic[Result]):
    """Returns tasks in the order of completion. pending_count tasks have not been returned yet."""

    def __init__(self, tasks: TaskSet) -> None:
        self.pending_count = 0
        self._tasks = tasks
        self._completed: asyncio.Queue[asyncio.Task[Result]] = asyncio.Queue()

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = self._tasks.start_task(coroutine)
        task.add_done_callback(self._completed.put_nowait)
        self.pending_count += 1
        return task

    async def pop_task(self) -> asyncio.Task[Result]:
        task = await self._completed.get()
        self.pending_count -= 1
        return task

    async def poll_task(self, timeout: float) -> asyncio.Task[Result] | None:
        """Return the next completed task, or None after timeout seconds."""
        try:
            async with asyncio.timeout(timeout):
                return await self.pop_task()
        except TimeoutError:
            return None if self._completed.empty() else await self.pop_task()


class Batcher(Generic[Item, Result]):
    """An item joins a batch that starts after it was submitted.

    A batch starts when the previous one has ended, or has run for overlap_seconds if that is set.
    """

    def __init__(
        self,
        process_batch: Callable[[list[Item]], Awaitable[Result]],
        overlap_seconds: float | None = None,
    ) -> None:
        self._process_batch = process_batch
        self._overlap_seconds = overlap_seconds
        self._tasks = TaskSet()
        self._items: list[Item] = []
        self._last_batch: asyncio.Task[Result] | None = None
        self._start_time = 0.0

    async def submit_item(self, item: Item) -> Result:
        """Return the result of item's batch. Cancelling the caller does not cancel the batch."""
        if self._last_batch is None or not self._items:
            self._last_batch = self._tasks.start_task(self._run_batch(self._last_batch))
        self._items.append(item)
        return await asyncio.shield(self._last_batch)

    async def _run_batch(self, previous: asyncio.Task[Result] | None) -> Result:
        if previous is not None and not previous.done():
            if self._overlap_seconds is None:
                await asyncio.wait([previous])
            elif (timeout := self._start_time + self._overlap_seconds - get_loop_time()) > 0:
                await asyncio.wait([previous], timeout=timeout)
        self._start_time = get_loop_time()
        del previous  # Its result may be an exception, whose traceback would refer to all batches.
        items, self._items = self._items, []
        return await self._process_batch(items)


class TaskCache(Generic[Item, Result]):
    """An LRU cache in which concurrent callers share one computation. Failures are not cached."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._futures: dict[Item, asyncio.Future[Result]] = {}

    async def get_result(
        self, key: Item, compute_result: Callable[[], Coroutine[Any, Any, Result]]
    ) -> Result:
        future = self._futures.get(key)
        if future is None or has_task_failed(future):
            future = start_shared_task(compute_result())
        self._insert_future(key, future)
        return await asyncio.shield(future)

    def put_result(self, key: Item, result: Result) -> None:
        future = asyncio.get_running_loop().create_future()
        future.set_result(result)
        self._insert_future(key, future)

    def retain_keys(self, keys: Container[Item]) -> None:
        self._futures = {key: future for key, future in self._futures.items() if key in keys}

    def _insert_future(self, key: Item, future: asyncio.Future[Result]) -> None:
        self._futures.pop(key, None)
        self._futures[key] = future
        if len(self._futures) > self._capacity:
            del self._futures[next(iter(self._futures))]
