"""Runs the operations of protocol/worker_operations.py on workers."""

import secrets
from collections.abc import Sequence

from dualgap.errors import DualgapError, UnavailableError
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.worker_operations import POLL_SECONDS
from dualgap.transport.calls import Network, Reply, Request

Worker = NodeStatus | NodeIdentity
CALL_TIMEOUT = POLL_SECONDS + 3.0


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
