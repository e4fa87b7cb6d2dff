"""What a leader remembers about the workers from job to job."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.scheduling.stripes import Integers
from dualgap.scheduling.throughput import Throughput
from dualgap.training.block_table import ABSENT_BLOCK, BlockTable


class WorkerHistory:
    """round_seconds is by model. lost_rounds is the cost of imbalance since blocks last moved."""

    def __init__(self) -> None:
        self.round_seconds: dict[str, float] = {}
        self.lost_rounds = 0.0
        self.throughput = Throughput()
        self._block_keys: dict[NodeIdentity, bytearray] = {}

    def record_blocks(self, worker: NodeIdentity, keys: NDArray[np.uint64]) -> None:
        """Note that worker has the blocks with these keys in memory."""
        self._block_keys.setdefault(worker, bytearray()).extend(keys.tobytes())

    def take_blocks(
        self, table: BlockTable, workers: Mapping[str, NodeIdentity]
    ) -> list[tuple[str, Integers]]:
        """Return and forget the recorded blocks, as ids in table. The job records its own later.

        The worker id is empty for the blocks of a process that is not among workers.
        """
        block_keys, self._block_keys = self._block_keys, {}
        pairs = []
        for worker, keys in block_keys.items():
            block_ids = table.find_blocks(np.frombuffer(keys, np.uint64))
            worker_id = worker.node_id if workers.get(worker.node_id) == worker else ""
            pairs.append((worker_id, block_ids[block_ids != ABSENT_BLOCK]))
        return pairs
