"""What a leader remembers about the workers from job to job."""

import numpy as np
from numpy.typing import NDArray

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.scheduling.stripes import Integers
from dualgap.scheduling.throughput import Throughput
from dualgap.training.block_table import BlockTable


class WorkerHistory:
    """round_seconds is by model. spare_copies has the blocks that each worker has yet to fetch."""

    def __init__(self) -> None:
        self.round_seconds: dict[str, float] = {}
        self.throughput = Throughput()
        self.spare_copies: dict[str, tuple[BlockTable, Integers]] = {}
        self._block_keys: dict[NodeIdentity, bytearray] = {}

    def record_blocks(self, worker: NodeIdentity, keys: NDArray[np.uint64]) -> None:
        """Note that worker has the blocks with these keys in memory."""
        self._block_keys.setdefault(worker, bytearray()).extend(keys.tobytes())

    def take_blocks(self, table: BlockTable) -> dict[NodeIdentity, Integers]:
        """Return and forget the recorded blocks, as ids in table. The job records its own later."""
        block_keys, self._block_keys = self._block_keys, {}
        return {worker: find_block_ids(table, keys) for worker, keys in block_keys.items()}

    def queue_spare_copies(self, table: BlockTable, block_ids: dict[str, Integers]) -> None:
        """Replace the queue, unless it is that of a much larger job."""
        pending_table = next((item for item, _ in self.spare_copies.values()), table)
        if 2 * table.byte_counts.sum() >= pending_table.byte_counts.sum():
            self.spare_copies = {key: (table, ids) for key, ids in block_ids.items()}


def find_block_ids(table: BlockTable, keys: bytes | bytearray) -> Integers:
    """Return the ids of those uint64 keys that table has."""
    return table.find_cached_blocks(np.frombuffer(keys, np.uint64))
