"""Evaluates the blocks of a few stragglers on many idle workers, without moving the blocks.

A certificate needs every row, so it would otherwise wait for a whole pass of the slowest worker.
"""

import asyncio
import logging
from collections.abc import Coroutine, Sequence

import numpy as np
from msgspec.structs import replace

from dualgap.concurrency import gather_results, start_shared_task
from dualgap.coordinator.term import Term
from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.errors import DualgapError, UnavailableError
from dualgap.protocol.attempt import Attempt, list_states
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.measurements import sum_worker_seconds
from dualgap.protocol.messages import EvaluateBlocks, Ready, RunAttempt, TransferFailure
from dualgap.protocol.pacing import MAX_BACKUP_SHARE

logger = logging.getLogger(__name__)


def select_backup_workers(pool: WorkerPool, attempt: Attempt, share: float) -> list[NodeIdentity]:
    """Return the faster of the workers that completed attempt, which lacks share of the blocks."""
    if share > MAX_BACKUP_SHARE:
        return []
    reports = {
        worker_id: ready
        for worker_id, ready in attempt.included.items()
        if ready.evaluated_block_ids and worker_id in pool.workers
    }
    seconds = sum_worker_seconds(reports)
    worker_ids = sorted(seconds, key=seconds.__getitem__)[: len(seconds) - len(seconds) // 4]
    return [pool.workers[worker_id] for worker_id in worker_ids]


async def evaluate_with_backup(
    term: Term,
    pool: WorkerPool,
    workers: Sequence[NodeIdentity],
    request: RunAttempt,
    block_ids: set[int],
    owner_evaluation: Coroutine[None, None, Attempt],
) -> list[Ready]:
    """Return the reports of owner_evaluation, or those of workers if all of them succeed first."""

    async def call_worker(worker: NodeIdentity, ids: list[int]) -> Ready:
        load = pool.create_load_request(request.attempt_id, ids)
        attempt = replace(request, groups=load.groups, selected_block_ids=tuple(ids))
        call = EvaluateBlocks(load, attempt)
        reply = await term.context.network.call(worker.address, call, request.timeout)
        if isinstance(reply, TransferFailure):
            raise reply.create_error()
        if (reply.base, reply.starting_states) != (request.base, list_states(load.groups)):
            raise UnavailableError(f"worker {worker.node_id} evaluated another state")
        return reply

    workers = workers[: len(block_ids)]
    if not workers:
        return list((await owner_evaluation).included.values())
    # Consecutive blocks of one group share the chunks that store their duals.
    groups = pool.group_index.select_groups(sorted(block_ids))
    parts = np.array_split(np.concatenate([group.block_ids for group in groups]), len(workers))
    calls = map(call_worker, workers, (sorted(part.tolist()) for part in parts))
    owners, backup = start_shared_task(owner_evaluation), start_shared_task(gather_results(calls))
    try:
        await asyncio.wait([owners, backup], return_when=asyncio.FIRST_COMPLETED)
        if backup.done():
            try:
                return backup.result()
            except DualgapError as error:
                logger.warning("backup_evaluation_failed error=%r", str(error))
        return list((await owners).included.values())
    finally:
        owners.cancel()
        backup.cancel()
