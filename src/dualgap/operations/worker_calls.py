"""Runs the requests of worker_operations.py and import_requests.py on workers."""

import asyncio
import secrets
from collections import deque
from collections.abc import Callable, Mapping, Sequence

from dualgap.errors import DualgapError, UnavailableError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.protocol.api import NodeStatus
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.retries import is_retryable, retry_unavailable
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.storage.digests import compute_digest
from dualgap.transport.calls import Network, Reply, Request

Worker = NodeStatus | NodeIdentity
# An operation can take minutes. A worker replies None after this time while it is running, and the
# client repeats the same request, so that a failed worker is told apart from a busy one.
POLL_SECONDS = 2.0
CALL_TIMEOUT = POLL_SECONDS + 3.0
MIN_HEDGE_DELAY = 1.0
HEDGE_CHECK_INTERVAL = 0.1
AVOIDANCE_SECONDS = 60.0


def create_operation_id() -> str:
    return secrets.token_hex(16)


async def run_operation(
    network: Network,
    workers: Sequence[Worker],
    request: Request[Reply | None],
    retry_timeout: float,
) -> Reply:
    """Run request on the first of workers that is available, retrying if none is."""

    async def try_workers() -> Reply | None:
        for _ in range(len(candidates) - 1):
            try:
                return await call_worker(candidates[0])
            except UnavailableError:
                candidates.append(candidates.pop(0))
        return await call_worker(candidates[0])

    async def call_worker(worker: Worker) -> Reply | None:
        try:
            return await network.call(worker.address, request, CALL_TIMEOUT)
        except DualgapError as error:
            raise type(error)(f"{worker.node_id}: {error}") from error

    candidates = list(workers)
    while (reply := await retry_unavailable(try_workers, retry_timeout)) is None:
        continue
    return reply


async def run_hedged_operations(
    network: Network,
    workers: Sequence[Worker],
    requests: Sequence[Request[Reply | None]],
    hedge_delay: float,
    retry_timeout: float,
    first_workers: Sequence[Worker] = (),
    is_suspended: Callable[[], bool] = lambda: False,
    failure_times: dict[str, float] | None = None,
    early_replies: Mapping[int, Reply] | None = None,
) -> list[Reply]:
    """Run each of requests on any worker, with one at a time on each.

    The first requests start on first_workers, which are distinct members of workers.
    None starts while is_suspended() is true.

    A worker may be paused, or wait for servers that only it cannot reach. So idle workers triple
    the copies of a request after each hedge_delay, or twice the longest time of a finished one.

    failure_times, which it updates, has the time at which each worker last failed or lost a race.
    For AVOIDANCE_SECONDS, such a worker gets a request's first copy only if no other could.
    The caller may end an unfinished request at any time, by adding its index to early_replies.
    """
    # Neighbours in the list, such as the workers of one rack, often fail together.
    first_ids = {worker.node_id for worker in first_workers}
    others = (worker for worker in workers if worker.node_id not in first_ids)
    idle = deque(first_workers)
    idle += sorted(others, key=lambda worker: compute_digest(worker.node_id.encode()))
    hedge_delay = max(hedge_delay, MIN_HEDGE_DELAY)
    # The worker and start time of the running copies of each unfinished request.
    copies: dict[int, dict[asyncio.Task[Reply], tuple[Worker, float]]] = {
        index: {} for index in range(len(requests))
    }
    indices: dict[asyncio.Task[Reply], int] = {}
    replies: dict[int, Reply] = {}

    times = {} if failure_times is None else failure_times
    for node_id in [key for key in times if times[key] < get_loop_time() - AVOIDANCE_SECONDS]:
        del times[node_id]
    avoided_ids = times.keys() & {worker.node_id for worker in workers}
    failed_ids: set[str] = set()

    def start_copies(index: int) -> None:
        now, running = get_loop_time(), copies[index]
        if all(now - start_time > hedge_delay for _, start_time in running.values()):
            for _ in range(min(len(idle), max(1, 2 * len(running)))):
                worker = next((item for item in idle if item.node_id not in avoided_ids), idle[0])
                has_other_worker = len(avoided_ids | failed_ids) < len(workers)
                if worker.node_id in avoided_ids and has_other_worker and not running:
                    return
                idle.remove(worker)
                operation = run_operation(network, [worker], requests[index], retry_timeout)
                task = calls.start_task(operation)
                running[task], indices[task] = (worker, now), index

    with TaskSet() as tasks:
        calls: CompletionQueue[Reply] = CompletionQueue(tasks)
        while copies:
            for index, reply in (early_replies or {}).items():
                replies.setdefault(index, reply)
                for other_task, (other_worker, _) in copies.pop(index, {}).items():
                    other_task.cancel()
                    idle.append(other_worker)
            if not is_suspended():
                for index in sorted(copies, key=lambda index: len(copies[index])):
                    start_copies(index)
            task = await calls.poll_task(HEDGE_CHECK_INTERVAL)
            if task is None or (index := indices.pop(task)) in replies:
                continue
            worker, start_time = copies[index].pop(task)
            if is_retryable(task.exception()):
                failed_ids.add(worker.node_id)
                times[worker.node_id] = get_loop_time()
                if idle or any(copies.values()):
                    continue
            replies[index] = task.result()
            avoided_ids.discard(worker.node_id)
            times.pop(worker.node_id, None)
            hedge_delay = max(hedge_delay, 2 * (get_loop_time() - start_time))
            idle.appendleft(worker)
            for other_task, (other_worker, other_time) in copies.pop(index).items():
                other_task.cancel()
                if other_time < start_time:
                    avoided_ids.add(other_worker.node_id)
                    times[other_worker.node_id] = get_loop_time()
                idle.append(other_worker)
    return [replies[index] for index in range(len(requests))]
