"""A job's blocks as arrays, so that the leader need not visit one Python object for each."""

import dataclasses
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from dualgap.protocol.records import BlockReference
from dualgap.training.manifest import Block, DualGroup, Weighting

ABSENT_BLOCK = -1


@dataclasses.dataclass(frozen=True, eq=False)
class BlockTable:
    """The arrays are indexed by block id. The blocks from current_count on are retired.

    references holds each encoded BlockReference as a msgspec.Raw. A worker reads byte_counts, and
    keeps about resident_byte_counts in memory, which omit the rows that a filter removes.
    """

    current_count: int
    references: NDArray[np.object_]
    keys: NDArray[np.uint64]
    row_counts: NDArray[np.int64]
    nonzero_counts: NDArray[np.int64]
    byte_counts: NDArray[np.int64]
    sampling_rates: NDArray[np.float64]
    weight_scales: NDArray[np.float64]
    has_sampling_offsets: NDArray[np.bool_]
    partition_indices: NDArray[np.int64]
    decays: NDArray[np.object_]
    source_keys: NDArray[np.uint64]
    resident_byte_counts: NDArray[np.int64]

    def __len__(self) -> int:
        return len(self.keys)

    def get_encoded_blocks(self, block_ids: Sequence[int]) -> tuple[Block, ...]:
        """Return blocks that can only be sent: their references are readable after decoding."""
        ids = np.array(block_ids, np.int64)
        columns = self.keys, self.references, self.sampling_rates, self.weight_scales
        is_retired = (ids >= self.current_count).tolist()
        others = is_retired, self.has_sampling_offsets[ids].tolist(), self.decays[ids].tolist()
        return tuple(map(Block, block_ids, *(item[ids].tolist() for item in columns), *others))

    def list_columns(self) -> list[NDArray[Any]]:
        return [getattr(self, name) for name in _COLUMN_NAMES]

    def inherit_groups(
        self, groups: Iterable[DualGroup], previous: "BlockTable"
    ) -> tuple[DualGroup, ...]:
        """Renumber the groups of a job on previous. New blocks form a group without duals."""
        block_ids = self.find_blocks(previous.keys)
        is_new = np.ones(len(self), bool)
        # A block whose factors have changed is both current and retired.
        retired_ids = np.full(len(self) + 1, ABSENT_BLOCK)
        first_ids = self.find_blocks(self.keys[self.current_count :])
        retired_ids[first_ids] = np.arange(self.current_count, len(self))
        inherited = []
        for group in groups:
            members = block_ids.take(group.block_ids)
            # np.union1d takes ten times as long, and holds the GIL.
            members = np.sort(np.concatenate([members, retired_ids[members]]))
            members = members[np.diff(members, prepend=ABSENT_BLOCK) != 0]
            is_new[members] = False
            inherited.append(replace(group, block_ids=tuple(members.tolist())))
        inherited.append(DualGroup("", (), tuple(np.flatnonzero(is_new).tolist())))
        return tuple(group for group in inherited if group.block_ids)

    @cached_property
    def current_table(self) -> "BlockTable":
        count = self.current_count
        return BlockTable(count, *(column[:count] for column in self.list_columns()))

    def remove_retired_blocks(self, groups: Iterable[DualGroup]) -> tuple[DualGroup, ...]:
        counts = ((group, bisect_left(group.block_ids, self.current_count)) for group in groups)
        return tuple(
            replace(group, block_ids=group.block_ids[:count]) for group, count in counts if count
        )

    def find_blocks(self, keys: NDArray[np.uint64]) -> NDArray[np.int64]:
        """Return the id of the first block with each key, or ABSENT_BLOCK."""
        order, sorted_keys = self._key_index
        indices = np.empty(len(keys), np.int64)
        key_order = np.argsort(keys)  # Searches in ascending order cause fewer cache misses.
        indices[key_order] = np.searchsorted(sorted_keys, keys[key_order]) % len(order)
        return np.where(sorted_keys[indices] == keys, order[indices], ABSENT_BLOCK)

    def find_cached_blocks(self, keys: NDArray[np.uint64]) -> NDArray[np.int64]:
        """Return the ids of the blocks that have one of keys, or are filtered from such a block."""
        block_ids = self.find_blocks(keys)
        block_ids = np.asarray(block_ids[block_ids != ABSENT_BLOCK])
        if not self._has_sources:
            return block_ids
        return np.union1d(block_ids, np.flatnonzero(np.isin(self.source_keys, keys)))

    @cached_property
    def _has_sources(self) -> bool:
        return bool(self.source_keys.any())

    @cached_property
    def _key_index(self) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
        """The first id of each distinct key, and those keys. A stable sort is 5 times slower."""
        order = np.argsort(self.keys)
        keys = self.keys[order]
        starts = np.flatnonzero(np.r_[True, keys[1:] != keys[:-1]][: len(keys)])
        return np.minimum.reduceat(order, starts), keys[starts]


_COLUMN_NAMES = [field.name for field in dataclasses.fields(BlockTable)[1:]]


def create_block_table(blocks: Sequence[Block]) -> BlockTable:
    """Return the table of one partition."""
    references = [block.reference for block in blocks]
    encoded = (msgspec.Raw(msgspec.msgpack.encode(reference)) for reference in references)
    return BlockTable(
        len(blocks),
        np.fromiter(encoded, object, len(blocks)),
        np.array([block.key for block in blocks], np.uint64),
        np.array([reference.row_count for reference in references], np.int64),
        np.array([reference.nonzero_count for reference in references], np.int64),
        np.array([reference.location.length for reference in references], np.int64),
        np.array([block.negative_sampling_rate for block in blocks], np.float64),
        np.ones(len(blocks)),
        np.ones(len(blocks), bool),
        np.zeros(len(blocks), np.int64),
        np.full(len(blocks), None),
        np.array([reference.source_key for reference in references], np.uint64),
        np.array(list(map(_estimate_resident_bytes, references)), np.int64),
    )


def _estimate_resident_bytes(reference: BlockReference) -> int:
    length, source_count = reference.location.length, reference.source_row_count
    return length * reference.row_count // source_count if source_count else length


def concatenate_tables(tables: Sequence[BlockTable]) -> BlockTable:
    columns = zip(*(table.list_columns() for table in tables), strict=True)
    return BlockTable(sum(map(len, tables)), *map(np.concatenate, columns))


def select_partitions(
    source: BlockTable,
    block_ranges: Sequence[range],
    weightings: Sequence[Weighting],
    current_range_count: int,
    has_sampling_offsets: bool,
) -> BlockTable:
    """Each range has a partition's ids in source. Those from current_range_count on are retired."""
    counts = np.array(list(map(len, block_ranges)), np.int64)
    offsets = np.array([item.start for item in block_ranges], np.int64) - counts.cumsum() + counts
    ids = np.repeat(offsets, counts) + np.arange(counts.sum())
    current_count = int(counts[:current_range_count].sum())
    return dataclasses.replace(
        BlockTable(current_count, *(column[ids] for column in source.list_columns())),
        weight_scales=np.repeat(np.array([item.scale for item in weightings], np.float64), counts),
        decays=np.repeat(np.fromiter((item.decay for item in weightings), object), counts),
        has_sampling_offsets=np.full(len(ids), has_sampling_offsets),
        partition_indices=np.repeat(np.arange(len(counts)), counts),
    )
