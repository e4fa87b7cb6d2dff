"""Has workers fetch spare copies of each other's blocks, and move blocks, between jobs."""

import asyncio
import logging
from collections.abc import Callable

import numpy as np

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.training.messages import CacheBlocks, MoveBlocks

logger = logging.getLogger(__name__)
BATCH_BYTES, BATCH_TIMEOUT = 2**25, 30.0
POLL_SECONDS = 0.5
# Readers load the new version first. A cluster that is never idle gets a batch at long intervals.
IDLE_SECONDS, MAX_BUSY_SECONDS = 2.0, 60.0


class SpareFetcher:
    """Spare copies only save time, so a worker that fails gets no more until the next job ends."""

    def __init__(self, term: Term, is_busy: Callable[[], bool]) -> None:
        self._term, self._history, self._is_busy = term, term.worker_history, is_busy

    async def run(self) -> None:
        busy_time = batch_time = get_loop_time()
        while True:
            now = get_loop_time()
            busy_time = now if self._is_busy() else busy_time
            if self._history.moves and now > busy_time + IDLE_SECONDS:
                moves, self._history.moves = self._history.moves, {}
                await gather_results(self._send_request(*item) for item in moves.items())
            elif not self._history.spare_copies:
                batch_time = now
            elif now > min(busy_time + IDLE_SECONDS, batch_time + MAX_BUSY_SECONDS):
                await gather_results(map(self._send_batch, list(self._history.spare_copies)))
                batch_time = get_loop_time()
                await asyncio.sleep(batch_time - now)  # Leaves half of the bandwidth to others.
                continue
            await asyncio.sleep(POLL_SECONDS)

    async def _send_batch(self, worker_id: str) -> None:
        queues = self._history.spare_copies
        if (queue := queues.pop(worker_id, None)) is None:
            return
        table, block_ids = queue
        count = 1 + int(np.searchsorted(np.cumsum(table.byte_counts[block_ids]), BATCH_BYTES))
        if count < len(block_ids):
            queues[worker_id] = table, block_ids[count:]
        request = CacheBlocks(table.get_encoded_blocks(block_ids[:count].tolist()))
        await self._send_request(worker_id, request)

    async def _send_request(self, worker_id: str, request: CacheBlocks | MoveBlocks) -> None:
        member, network = self._term.membership.members.get(worker_id), self._term.context.network
        if member and self._term.membership.is_live(member):
            try:
                return await network.call(member.identity.address, request, BATCH_TIMEOUT)
            except DualgapError as error:
                logger.info("spare_copies_failed worker=%s error=%r", worker_id, str(error))
        self._history.spare_copies.pop(worker_id, None)
