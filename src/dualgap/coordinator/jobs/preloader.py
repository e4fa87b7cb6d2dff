"""Sends workers their blocks of a running import, so that a job finds them in memory."""

import asyncio
import logging

import numpy as np

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.ingest.import_planning import MAX_BLOCKS_PER_PARTITION
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.protocol.api import AnnounceBlocks
from dualgap.runtime.concurrency import yield_to_requests
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.history import WorkerHistory
from dualgap.scheduling.stripes import GOLDEN_RATIO, cut_stripes, interleave_indices
from dualgap.training.manifest import Block, compute_block_key
from dualgap.training.messages import PreloadBlocks

logger = logging.getLogger(__name__)
PRELOAD_TIMEOUT = 300.0
# The number of cached stripe offsets.
MAX_PARTITION_COUNT = 10_000


class Preloader:
    """Preloading only saves time: a job loads whatever a failure has left out."""

    def __init__(self, term: Term, history: WorkerHistory) -> None:
        self._term = term
        self._history = history
        # They differ by partition, so that narrow stripes cover different partitions.
        self._stripe_offsets: dict[str, float] = {}
        self._partition_count = 0
        self._shares: dict[NodeIdentity, float] = {}  # Recomputed after each interval.
        self._queues: dict[NodeIdentity, list[Block]] = {}
        self._calls: dict[NodeIdentity, asyncio.Task[None]] = {}
        self._sender: asyncio.Task[None] | None = None
        self._tasks = TaskSet()

    def is_active(self) -> bool:
        return bool(self._queues) or not all(call.done() for call in self._calls.values())

    def queue_blocks(self, request: AnnounceBlocks) -> None:
        """Queue each block for the worker in whose stripe it is."""
        if not self._shares:
            workers = self._term.membership.list_available_nodes("worker")
            if not workers:
                return
            shares = self._history.throughput.compute_shares(sorted(workers))
            self._shares = {workers[node_id]: share for node_id, share in shares.items()}
        stripe_offset = self._get_stripe_offset(request.identity)
        count = min(max(1, request.estimated_block_count), MAX_BLOCKS_PER_PARTITION)
        indices = range(request.first_index, request.first_index + len(request.blocks))
        ranks = np.argsort(interleave_indices(count)).take(indices, mode="wrap")
        positions, owners = (ranks + stripe_offset) / count, list(self._shares)
        stripes = cut_stripes(positions, np.array([*self._shares.values()]))
        for index, reference, stripe in zip(indices, request.blocks, stripes.tolist(), strict=True):
            key = compute_block_key(request.identity, index, reference)
            self._history.record_blocks(owners[stripe], np.array([key], np.uint64))
            block = Block(
                index, key, reference, request.negative_sampling_rate, has_sampling_offset=True
            )
            self._queues.setdefault(owners[stripe], []).append(block)
        if self._sender is None or self._sender.done():
            self._sender = self._tasks.start_background_task(self._send_queues())

    def _get_stripe_offset(self, identity: str) -> float:
        if identity not in self._stripe_offsets:
            self._partition_count += 1
            self._stripe_offsets[identity] = self._partition_count * GOLDEN_RATIO % 1
            if len(self._stripe_offsets) > MAX_PARTITION_COUNT:
                del self._stripe_offsets[next(iter(self._stripe_offsets))]
        return self._stripe_offsets[identity]

    async def _send_queues(self) -> None:
        while self._queues:
            self._calls = {worker: call for worker, call in self._calls.items() if not call.done()}
            for worker in [worker for worker in self._queues if worker not in self._calls]:
                request = PreloadBlocks(tuple(self._queues.pop(worker)))
                self._calls[worker] = self._tasks.start_background_task(
                    self._send_blocks(worker, request)
                )
                await yield_to_requests()
            # This limits the leader's calls per second like its heartbeats.
            await asyncio.sleep(self._term.membership.get_heartbeat_seconds())
            self._shares = {}

    async def _send_blocks(self, worker: NodeIdentity, request: PreloadBlocks) -> None:
        try:
            report = await self._term.context.network.call(worker.address, request, PRELOAD_TIMEOUT)
        except DualgapError as error:
            logger.warning("preload_failed worker=%s error=%r", worker.node_id, str(error))
        else:
            self._history.throughput.record_load(worker.node_id, report.byte_count, report.seconds)
