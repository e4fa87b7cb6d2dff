"""Sends workers their blocks of each imported partition, so that a job finds them in memory."""

import asyncio
import logging

import numpy as np

from dualgap.concurrency import get_loop_time
from dualgap.coordinator.term import Term
from dualgap.data.summary import merge_summaries
from dualgap.errors import DualgapError
from dualgap.node.committed_state import read_partition_blocks
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.manifest import Block
from dualgap.protocol.messages import PreloadBlocks
from dualgap.protocol.records import Partition
from dualgap.scheduling.history import WorkerHistory
from dualgap.scheduling.stripes import GOLDEN_RATIO, cut_stripes, interleave_indices
from dualgap.solver.problem import choose_dense_features
from dualgap.tasks import TaskSet

logger = logging.getLogger(__name__)
PRELOAD_TIMEOUT = 300.0
# Partitions that arrive within this time of each other are assumed to form one dataset.
IMPORT_GAP_SECONDS = 60.0


class Preloader:
    """Preloading only saves time: a job loads whatever a failure has left out."""

    def __init__(self, term: Term, history: WorkerHistory) -> None:
        self._term = term
        self._history = history
        self._partition_count = 0
        self._summary, self._last_time = merge_summaries([]), 0.0
        self._queues: dict[NodeIdentity, list[Block]] = {}
        self._tasks = TaskSet()

    async def preload_partition(self, partition: Partition) -> None:
        """Queue a stripe of the partition for each worker. It need not be committed yet."""
        (blocks,) = await read_partition_blocks(self._term.blobs, [partition])
        workers = self._term.membership.list_available_nodes("worker")
        if not workers:
            return
        shares = self._history.throughput.compute_shares(sorted(workers))
        self._partition_count += 1
        # A column can be dense in one partition, such as its hour, and sparse in the dataset.
        earlier = [self._summary] if get_loop_time() < self._last_time + IMPORT_GAP_SECONDS else []
        self._summary, self._last_time = (
            merge_summaries([*earlier, partition.summary]),
            get_loop_time(),
        )
        offset, weights = self._partition_count * GOLDEN_RATIO % 1, np.array([*shares.values()])
        ranks = np.argsort(interleave_indices(len(blocks)))
        indices, worker_ids = cut_stripes((ranks + offset) / len(blocks), weights), list(shares)
        keys = np.array([block.key for block in blocks], np.uint64)
        for index in np.unique(indices).tolist():
            worker, block_ids = workers[worker_ids[index]], np.flatnonzero(indices == index)
            self._history.record_blocks(worker, keys[block_ids])
            if worker not in self._queues:
                self._tasks.start_task(self._send_queue(worker))
            self._queues.setdefault(worker, []).extend(blocks[item] for item in block_ids.tolist())

    async def _send_queue(self, worker: NodeIdentity) -> None:
        membership, throughput = self._term.membership, self._history.throughput
        network = self._term.context.network
        try:
            while blocks := self._queues[worker]:
                self._queues[worker] = []
                request = PreloadBlocks(tuple(blocks), choose_dense_features(self._summary))
                report = await network.call(worker.address, request, PRELOAD_TIMEOUT)
                throughput.record_load(worker.node_id, report.byte_count, report.seconds)
                # This limits the leader's calls per second like its heartbeats.
                await asyncio.sleep(membership.get_heartbeat_seconds())
        except DualgapError as error:
            logger.warning("preload_failed worker=%s error=%r", worker.node_id, str(error))
        finally:
            del self._queues[worker]
