"""Divides the work on files among the workers that can read them."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from statistics import fmean
from typing import Any

from dualgap.client.session.connection import Connection
from dualgap.operations.worker_calls import HEDGE_CHECK_INTERVAL, run_operation
from dualgap.protocol.api import NodeStatus
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.retries import is_retryable
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.transport.calls import Request

# Per worker, which parses as many of them at once as its cores allow.
MAX_OPEN_FILES = 16
HEDGE_DURATION_FACTOR, MIN_HEDGE_DELAY = 1.5, 0.3
DURATION_SAMPLE_COUNT = 32

# The workers that see one copy of a file, and a function that creates a request for that copy.
Readers = tuple[Sequence[NodeStatus], Callable[[], Request[Any]]]


def _compute_hedge_delay(durations: Sequence[tuple[float, int]], size: int) -> float:
    if not durations:
        return math.inf
    mean_seconds, mean_size = map(fmean, zip(*durations, strict=True))
    seconds = mean_seconds * max(1.0, size / max(1.0, mean_size))
    return max(MIN_HEDGE_DELAY, HEDGE_DURATION_FACTOR * seconds)


class WorkerScheduler:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._worker_slots = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_OPEN_FILES)
        )
        self._group_slots: dict[frozenset[str], asyncio.Semaphore] = {}
        self._running_counts, self._started_counts = Counter[str](), Counter[str]()
        self._durations = defaultdict[str, list[tuple[float, int]]](list)  # With their sizes.

    async def run_on_first_worker(
        self, workers: Sequence[NodeStatus], request: Request[Any]
    ) -> Any:
        """The others replace a worker that is unavailable."""
        connection = self._connection
        async with self._worker_slots[workers[0].node_id]:
            return await run_operation(
                connection.network, workers, request, connection.retry_timeout
            )

    async def run_on_any_worker(
        self, kind: str, copies: Sequence[Readers], first_id: str | None = None, size: int = 1
    ) -> Any:
        """Wait for a free worker. If it is late for this kind of work, repeat that on an idle one.

        The result must not depend on the worker, and both must be allowed to finish. The worker
        first_id, if any, starts. Work of more than the mean size gets proportionally more time.
        """
        readers = {worker.node_id: (worker, *copy) for copy in copies for worker in copy[0]}
        slots = self._group_slots.setdefault(
            frozenset(readers), asyncio.Semaphore(MAX_OPEN_FILES * len(readers))
        )
        running, started = self._running_counts, self._started_counts

        def start_operation(node_id: str) -> None:
            worker, workers, create_request = readers.pop(node_id)
            others = (other for other in workers if other is not worker)
            task = calls.start_task(self.run_on_first_worker([worker, *others], create_request()))
            running[node_id] += 1
            started[node_id] += 1
            task.add_done_callback(lambda _: running.subtract([node_id]))

        async with slots:
            with TaskSet() as tasks:
                calls, durations = CompletionQueue[Any](tasks), self._durations[kind]
                start_operation(
                    first_id or min(readers, key=lambda key: (running[key], started[key]))
                )
                start_time = last_start_time = get_loop_time()
                while True:
                    # A large import has 1,000 such loops, and most have no other reader.
                    task = await (
                        calls.poll_task(HEDGE_CHECK_INTERVAL) if readers else calls.pop_task()
                    )
                    if task and not (calls.pending_count and is_retryable(task.exception())):
                        break
                    if get_loop_time() - last_start_time > _compute_hedge_delay(durations, size):
                        for node_id in [key for key in readers if not running[key]][:1]:
                            start_operation(node_id)
                            last_start_time = get_loop_time()
                durations[:] = [
                    *durations[1 - DURATION_SAMPLE_COUNT :],
                    (get_loop_time() - start_time, size),
                ]
                return task.result()
