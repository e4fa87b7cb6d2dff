"""Has workers fetch spare copies of each other's blocks, and move blocks, between jobs."""

import asyncio
import logging
from collections.abc import Callable

import numpy as np

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.runtime.concurrency import get_loop_time, map_in_slices, yield_to_requests
from dualgap.runtime.tasks import TaskSet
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
        self._busy_time, self._lock = get_loop_time(), asyncio.Lock()

    async def run(self) -> None:
        fetches: dict[str, asyncio.Task[None]] = {}
        with TaskSet() as tasks:
            while True:
                fetches = {key: task for key, task in fetches.items() if not task.done()}
                if self._is_idle() and self._history.moves:
                    await self._send_moves()
                for key in [key for key in self._history.spare_copies if key not in fetches]:
                    fetches[key] = tasks.start_background_task(self._fetch_copies(key))
                await asyncio.sleep(POLL_SECONDS)

    def _is_idle(self) -> bool:
        if self._is_busy():
            self._busy_time = get_loop_time()
        return get_loop_time() > self._busy_time + IDLE_SECONDS

    async def _send_moves(self) -> None:
        """The next job needs these blocks, so spare copies wait for them."""
        moves = self._history.moves
        await map_in_slices(lambda item: self._send_request(*item), moves.items())
        moves.clear()

    async def _fetch_copies(self, worker_id: str) -> None:
        """Each worker proceeds at its own speed, so that a slow one delays no other."""
        batch_time = get_loop_time()
        while worker_id in self._history.spare_copies:
            start_time = get_loop_time()
            is_idle = self._is_idle() and not self._history.moves
            if is_idle or start_time > batch_time + MAX_BUSY_SECONDS:
                await self._send_batch(worker_id)
                batch_time = get_loop_time()
                # Leaves half of the bandwidth to others.
                await asyncio.sleep(batch_time - start_time)
            else:
                await asyncio.sleep(POLL_SECONDS)

    async def _send_batch(self, worker_id: str) -> None:
        async with self._lock:
            await yield_to_requests()  # All workers' fetches begin at once.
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
