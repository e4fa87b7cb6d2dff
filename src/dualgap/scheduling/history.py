"""What a leader remembers about the workers from job to job."""

from collections.abc import Collection, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.scheduling.stripes import Integers
from dualgap.scheduling.throughput import Throughput
from dualgap.training.block_table import ABSENT_BLOCK, BlockTable
from dualgap.training.messages import MoveBlocks

# The keys of each worker's blocks.
Placement = dict[NodeIdentity, NDArray[np.uint64]]
MAX_PLACEMENT_COUNT, MAX_PRELOADED_KEY_COUNT = 64, 2**18
# This many keys of a placement show how much it has in common with a job.
SAMPLE_SIZE = 256


class WorkerHistory:
    """round_seconds is by model. spare_copies has the blocks that each worker has yet to fetch.

    placements are those of finished jobs, the oldest first, with their sizes and sampled keys.
    moves has the requests, by worker, that establish the last changed one before a job needs it.
    """

    def __init__(self) -> None:
        self.round_seconds: dict[str, float] = {}
        self.throughput = Throughput()
        self.spare_copies: dict[str, tuple[BlockTable, Integers]] = {}
        self.moves: dict[str, MoveBlocks] = {}
        self.placements: list[tuple[Placement, int, bytes]] = []
        self._preloaded_keys: dict[NodeIdentity, bytearray] = {}

    def record_blocks(self, worker: NodeIdentity, keys: NDArray[np.uint64]) -> None:
        """Note that worker has preloaded the blocks with these keys."""
        recorded = self._preloaded_keys.setdefault(worker, bytearray())
        recorded.extend(keys.tobytes())
        del recorded[: -keys.itemsize * MAX_PRELOADED_KEY_COUNT]

    def record_placement(
        self, table: BlockTable, block_ids: Mapping[NodeIdentity, Sequence[int]]
    ) -> None:
        """Replace those of jobs on mostly the same rows. Beyond the limit, the smallest goes."""
        placement = {worker: table.keys[list(ids)] for worker, ids in block_ids.items()}
        if not placement:
            return
        keys = np.concatenate(list(placement.values()))
        self.placements = [
            item
            for item in self.placements
            if 2 * _estimate_overlap(table, *item[1:]) < max(item[1], len(table))
        ]
        if len(self.placements) >= MAX_PLACEMENT_COUNT:
            sizes = [size for _, size, _ in self.placements]
            del self.placements[sizes.index(min(sizes))]
        self.placements.append((placement, len(keys), np.sort(keys)[:SAMPLE_SIZE].tobytes()))
        for worker, recorded in list(self._preloaded_keys.items()):
            keys = np.frombuffer(bytes(recorded), np.uint64)
            recorded[:] = keys[table.find_blocks(keys) == ABSENT_BLOCK].tobytes()
            if not recorded:
                del self._preloaded_keys[worker]

    def find_blocks(
        self, table: BlockTable, worker_ids: Collection[str] | None = None
    ) -> dict[NodeIdentity, Integers]:
        """Return the ids of the blocks that worker_ids (None: all) probably have in memory."""

        def get_rank(item: tuple[Placement, int, bytes]) -> tuple[bool, float]:
            has_most_keys = 2 * _estimate_overlap(table, *item[1:]) >= len(table)
            return has_most_keys, _estimate_overlap(table, *item[1:], has_sources=True)

        block_keys = {worker: bytes(keys) for worker, keys in self._preloaded_keys.items()}
        if self.placements:
            best = max(reversed(self.placements), key=get_rank)
            for worker, keys in best[0].items():
                block_keys[worker] = keys.tobytes() + block_keys.get(worker, b"")
        return {
            worker: find_block_ids(table, keys)
            for worker, keys in block_keys.items()
            if worker_ids is None or worker.node_id in worker_ids
        }

    def queue_spare_copies(self, table: BlockTable, block_ids: dict[str, Integers]) -> None:
        """Replace the queue, unless it is that of a much larger job."""
        pending_table = next((item for item, _ in self.spare_copies.values()), table)
        if 2 * table.byte_counts.sum() >= pending_table.byte_counts.sum():
            self.spare_copies = {key: (table, ids) for key, ids in block_ids.items()}


def _estimate_overlap(
    table: BlockTable, key_count: int, sample: bytes, has_sources: bool = False
) -> float:
    """Keys are hashes, so the smallest ones are a random sample.

    With has_sources, a block that table only filters counts too.
    """
    keys = np.frombuffer(sample, np.uint64)
    if has_sources:
        return key_count * len(table.find_cached_blocks(keys)) / len(keys)
    return key_count * np.count_nonzero(table.find_blocks(keys) != ABSENT_BLOCK) / len(keys)


def find_block_ids(table: BlockTable, keys: bytes | bytearray) -> Integers:
    """Return the ids of those uint64 keys that table has."""
    return table.find_cached_blocks(np.frombuffer(keys, np.uint64))
