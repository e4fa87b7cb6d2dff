"""A job's blocks as arrays, so that the leader need not visit one Python object for each."""

from array import array
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import cast

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from dualgap.concurrency import Steps
from dualgap.protocol.manifest import Block, DualGroup

ABSENT_BLOCK = -1


@dataclass(frozen=True, eq=False)
class BlockTable:
    """The arrays are indexed by block id. offsets delimits each encoded Block in content.

    The blocks from current_count on are retired.
    """

    content: bytes
    current_count: int
    offsets: NDArray[np.int64]
    keys: NDArray[np.uint64]
    row_counts: NDArray[np.int64]
    nonzero_counts: NDArray[np.int64]
    byte_counts: NDArray[np.int64]
    partition_indices: NDArray[np.int64]

    def __len__(self) -> int:
        return len(self.keys)

    def get_encoded_blocks(self, block_ids: Sequence[int]) -> tuple[Block, ...]:
        """Return blocks that can only be sent: their fields are readable after decoding."""
        indices = np.array(block_ids, np.int64)
        parts = map(slice, self.offsets[indices].tolist(), self.offsets[indices + 1].tolist())
        return cast(tuple[Block, ...], tuple(msgspec.Raw(self.content[part]) for part in parts))

    def inherit_groups(
        self, groups: Iterable[DualGroup], previous: "BlockTable"
    ) -> tuple[DualGroup, ...]:
        """Renumber the groups of a job on previous. New blocks form a group without duals."""
        block_ids = self.find_blocks(previous.keys)
        is_new = np.ones(len(self), bool)
        inherited = []
        for group in groups:
            members = block_ids.take(group.block_ids)
            members = np.sort(members[members != ABSENT_BLOCK])
            is_new[members] = False
            inherited.append(replace(group, block_ids=tuple(members.tolist())))
        inherited.append(DualGroup("", (), tuple(np.flatnonzero(is_new).tolist())))
        return tuple(group for group in inherited if group.block_ids)

    def get_current_table(self) -> "BlockTable":
        count = self.current_count
        return BlockTable(
            self.content,
            count,
            self.offsets[: count + 1],
            self.keys[:count],
            self.row_counts[:count],
            self.nonzero_counts[:count],
            self.byte_counts[:count],
            self.partition_indices[:count],
        )

    def remove_retired_blocks(self, groups: Iterable[DualGroup]) -> tuple[DualGroup, ...]:
        counts = ((group, bisect_left(group.block_ids, self.current_count)) for group in groups)
        return tuple(
            replace(group, block_ids=group.block_ids[:count]) for group, count in counts if count
        )

    def find_blocks(self, keys: NDArray[np.uint64]) -> NDArray[np.int64]:
        """Return the id of the block with each key, or ABSENT_BLOCK."""
        order, sorted_keys = self._key_index
        indices = np.searchsorted(sorted_keys, keys) % len(self)
        return np.where(sorted_keys[indices] == keys, order[indices], ABSENT_BLOCK)

    @cached_property
    def _key_index(self) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
        order = np.argsort(self.keys)
        return order, self.keys[order]


def create_block_table(partition_blocks: Iterable[Sequence[Block]]) -> Steps[BlockTable]:
    encoder, content, offsets = msgspec.msgpack.Encoder(), bytearray(), array("q", [0])
    keys, row_counts, nonzero_counts, byte_counts = (array(code, list[int]()) for code in "Qqqq")
    partition_indices, current_count = array("q", list[int]()), 0
    for index, blocks in enumerate(partition_blocks):
        for block in blocks:
            encoder.encode_into(block, content, -1)
            offsets.append(len(content))
        keys.extend([block.key for block in blocks])
        row_counts.extend([block.reference.row_count for block in blocks])
        nonzero_counts.extend([block.reference.nonzero_count for block in blocks])
        byte_counts.extend([block.reference.location.length for block in blocks])
        partition_indices.extend([index] * len(blocks))
        current_count += len(blocks) if blocks and not blocks[0].is_retired else 0
        yield len(blocks)
    columns = offsets, keys, row_counts, nonzero_counts, byte_counts, partition_indices
    return BlockTable(bytes(content), current_count, *map(np.array, columns))
