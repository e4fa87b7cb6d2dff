"""The features of a set of blocks, and where the kernels keep the state of each.

The features of the blocks' dictionaries have private numbers: each thread has a copy of their
records and sums. Every sparse feature has a rank in the numbering, and one with a value other than
1 also has a slot, for its longer sums. Blocks are read only when a numbering is needed.
"""

import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.packed.layout import TILE_ROW_COUNT
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Flags, Floats, Indices, Integers, Singles
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import (
    SHARED,
    TARGET_MASK,
    TILE_SHIFT,
    BlockSelection,
    BlockTable,
    PackedBlock,
    Targets,
    create_table,
    list_tiles,
)
from dualgap.solver.local.chunks import (
    HAS_UNKNOWN_FEATURE,
    PRIVATE_ENDS,
    ROW_COUNT,
    SHARED_ENDS,
    VALUED_ENDS,
    Chunk,
    Visits,
    check_chunk,
    create_chunk,
)
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.numbering import (
    EMPTY_NUMBERING,
    LOOKAHEAD,
    Numbering,
    NumberingBuilder,
    find_feature_ranks,
    find_rank,
    list_features,
    map_ranges,
    prefetch_word,
    replace_by_ranks,
)
from dualgap.solver.local.windows import stream_parts

# An addition to a record that another core has used costs 20 times as much as one to a copy.
MAX_PRIVATE_COUNT = 2**18
# A private feature is spread if it occurs in this many tiles for each thread of a pass.
_TILES_PER_THREAD = 16
# The tiles are counted in up to every eighth call, but in at least this many tiles.
_MAX_SAMPLE_STRIDE, _MIN_SAMPLE_TILE_COUNT = 8, 2**16
# Features keep their ranks when their rows leave, until those are this fraction of the others.
_MAX_REMOVED_FRACTION = 0.25
# A chunk that Python decodes repays the call, and still fits in the cache.
LARGE_CHUNK_TILE_COUNT = 256
StoreWeights = Callable[[Indices | slice, Floats], bool]


class Locations(NamedTuple):
    """The ranks of some features, and the indices among them of those that have a private number
    or a slot."""

    ranks: Indices
    private_indices: Integers
    private_numbers: Indices
    slot_indices: Integers
    slots: Indices


class ScanWeights(NamedTuple):
    """The exact weights of a model. Those by rank are in singles or in doubles, and the other
    array is empty. If all are empty, every weight is 0."""

    singles: Singles = np.zeros(0, np.float32)
    doubles: Floats = np.zeros(0)
    private: Floats = np.zeros(0)
    slots: Floats = np.zeros(0)


class FeatureSpace:
    """No method may run at the same time as another.

    generation changes with the numberings and the private features. Until reset_count changes,
    features are only added, and keep their private numbers.
    """

    def __init__(self, dense_features: tuple[int, ...], threads: Threads) -> None:
        self.dense_features, self.threads = dense_features, threads
        self.blocks: dict[int, PackedBlock] = {}
        self.generation = self.reset_count = 0
        self._reset_numberings()

    def _reset_numberings(self) -> None:
        self.numbering = self.slots = EMPTY_NUMBERING
        # The private number 0 is padding. It has no feature, and so the spare rank and slot.
        self.private_features: Indices = np.full(1, TARGET_MASK + 1, np.uint32)
        self.private_ranks = self.private_slots = np.zeros(1, np.uint32)
        self.slot_ranks = self._private_order = np.zeros(0, np.uint32)
        self._tile_counts, self._is_valued = np.zeros(1, np.uint32), np.zeros(1, bool)
        self._targets = Targets(self.dense_features)
        self._spread_targets: dict[int, Targets] = {}
        self._tables: dict[int, tuple[list[BlockSelection], BlockTable]] = {}
        self._digests: set[str] = set()
        self._unnumbered, self._removed_nonzero_count = set(self.blocks), 0
        self.reset_count += 1

    def add_blocks(self, blocks: Mapping[int, PackedBlock]) -> None:
        self._unnumbered.update(key for key in blocks if key not in self.blocks)
        self.blocks.update(blocks)
        self._tables.clear()

    def remove_blocks(self, keys: Iterable[int]) -> None:
        for key in keys:
            nonzero_count = self.blocks.pop(key).header.nonzero_count
            self._removed_nonzero_count += nonzero_count * (key not in self._unnumbered)
            self._unnumbered.discard(key)
        self._tables.clear()

    def update_numberings(self, keeps_features: bool = False) -> None:
        """Number the features of the added blocks. Those of removed blocks may be dropped."""
        if not self._unnumbered:
            return
        nonzero_count = sum(block.header.nonzero_count for block in self.blocks.values())
        max_removed_count = _MAX_REMOVED_FRACTION * nonzero_count
        if self._removed_nonzero_count > max_removed_count and not keeps_features:
            self._reset_numberings()
        selection = [BlockSelection(key) for key in self.blocks if key in self._unnumbered]
        blocks = [self.blocks[item.key] for item in selection]
        self._add_dictionaries(dict.fromkeys(block.dictionary for block in blocks))
        features = self.private_features[1:]
        limit = max(int(features.max(initial=0)), *(item.header.feature_count for item in blocks))
        builders = [NumberingBuilder(item, limit, self.threads) for item in self.numberings]
        self._mark_features(blocks, selection, *builders)
        builders[0].add_features(features)
        builders[1].add_features(self.private_features[self._is_valued])
        self.slots = builders[1].create_numbering()
        slot_features = list_features(self.slots, self.threads)
        builders[0].add_features(slot_features)
        self.numbering = builders[0].create_numbering()
        self.slot_ranks = find_feature_ranks(self.numbering, slot_features)
        self.private_ranks = find_feature_ranks(self.numbering, self.private_features)
        self.private_slots = find_feature_ranks(self.slots, self.private_features)
        self._private_order = self.private_ranks[1:].argsort().astype(np.uint32) + 1
        self.generation += 1
        self._unnumbered.clear()
        self._tables.clear()

    @property
    def numberings(self) -> tuple[Numbering, Numbering]:
        return self.numbering, self.slots

    def find_spread_features(self, thread_count: int) -> Flags:
        """Tell for each private number whether every thread of a pass meets its feature."""
        is_spread: Flags = self._tile_counts >= _TILES_PER_THREAD * thread_count
        return is_spread | (thread_count == 1)

    def create_table(
        self, selection: Sequence[BlockSelection], thread_count: int = 1
    ) -> BlockTable:
        """Only the features that are spread over thread_count threads are private in the result.

        Scans need no spread. The result is valid until a block is added or removed.
        """
        self.update_numberings()
        if self._tables.get(thread_count, (None,))[0] != selection:
            if thread_count not in self._spread_targets:
                arguments = self.private_features, self.find_spread_features(thread_count)
                self._spread_targets[thread_count] = Targets(self.dense_features, *arguments)
            blocks = [self.blocks[item.key] for item in selection]
            table = create_table(blocks, selection, self._spread_targets[thread_count])
            self._tables[thread_count] = list(selection), table
        return self._tables[thread_count][1]

    def locate_features(self, features: Indices) -> tuple[Indices, Locations]:
        """Return the indices of those ascending features that have a rank, and their locations."""
        ranks = find_feature_ranks(self.numbering, features)
        indices = np.flatnonzero(ranks < self.numbering.feature_count).astype(np.uint32)
        ranks, order = ranks.take(indices), self._private_order
        private_indices, items = _intersect_ranks(ranks, self.private_ranks.take(order))
        slots = find_feature_ranks(self.slots, features.take(indices))
        slot_indices = np.flatnonzero(slots < self.slots.feature_count)
        return indices, Locations(
            ranks, private_indices, order[items], slot_indices, slots[slot_indices]
        )

    def collect_weights(self, visit_parts: Callable[[StoreWeights], list[bool]]) -> ScanWeights:
        """visit_parts returns the results of its argument for some ranks and their weights.

        Other weights are 0.
        """

        def store_part(ranks: Indices | slice, values: Floats) -> bool:
            with np.errstate(over="ignore"):
                weights[ranks] = stored = values.astype(weights.dtype, copy=False)
            return stored is values or bool((stored == values).all())

        for dtype in (np.float32, np.float64):
            weights: NDArray[Any] = np.zeros(self.numbering.feature_count + 1, dtype)
            if all(visit_parts(store_part)):
                break
        private, slots = weights[self.private_ranks], np.append(weights[self.slot_ranks], 0.0)
        result = ScanWeights(private=private.astype(np.float64), slots=slots.astype(np.float64))
        if dtype is np.float32:
            return result._replace(singles=weights)
        return result._replace(doubles=weights)

    def look_up_weights(self, take_weights: Callable[[Indices], Floats]) -> ScanWeights:
        """take_weights returns the weights of some features."""

        def visit_parts(store_part: StoreWeights) -> list[bool]:
            def store_range(start: int, features: Indices) -> bool:
                return store_part(slice(start, start + len(features)), take_weights(features))

            return map_ranges(self.numbering, store_range, self.threads)

        return self.collect_weights(visit_parts)

    def _add_dictionaries(self, dictionaries: Iterable[Dictionary]) -> None:
        """The most frequent codes of all new dictionaries get the lowest new numbers."""
        if added := [item for item in dictionaries if item.digest not in self._digests]:
            lists = [np.concatenate([item.columns, item.features]) for item in added]
            codes = np.concatenate([np.arange(len(item)) for item in lists])
            known = np.append(self.private_features, np.array(self.dense_features, np.uint32))
            features = np.append(known, np.concatenate(lists)[codes.argsort(kind="stable")])
            firsts = np.sort(np.unique(features, return_index=True)[1])[len(known) :]
            new = features[firsts[: MAX_PRIVATE_COUNT - len(self.private_features)]]
            self.private_features = np.append(self.private_features, new)
            self._tile_counts = np.pad(self._tile_counts, (0, len(new)))
            self._is_valued = np.pad(self._is_valued, (0, len(new)))
            self._targets = Targets(self.dense_features, self.private_features)
            self._digests.update(item.digest for item in added)
        self._spread_targets = {1: self._targets}

    def _mark_features(
        self,
        blocks: Sequence[PackedBlock],
        selection: Sequence[BlockSelection],
        binary: NumberingBuilder,
        valued: NumberingBuilder,
    ) -> None:
        def mark_chunk(index: int, chunk: Chunk) -> None:
            binary.add_features(chunk.shared[: chunk.ends[SHARED_ENDS, chunk.status[ROW_COUNT]]])
            increment, counts = stride * (index % stride == 0), self._tile_counts
            count = _mark_private_features(chunk, increment, max_count, counts, self._is_valued)
            valued.add_features(chunk.valued[:count])

        table = create_table(blocks, selection, self._targets)._replace(has_dense_values=False)
        sample_count = int(table.first_rows[-1]) // (TILE_ROW_COUNT * _MIN_SAMPLE_TILE_COUNT)
        stride = max(1, min(_MAX_SAMPLE_STRIDE, sample_count))
        max_count = _TILES_PER_THREAD * self.threads.count * (self.threads.count > 1)
        map_chunks(table, blocks, selection, mark_chunk, self.threads)


def map_chunks(
    table: BlockTable,
    blocks: Sequence[PackedBlock],
    selection: Sequence[BlockSelection],
    function: Callable[[int, Chunk], None],
    threads: Threads,
) -> None:
    """Decode all rows, and call function with the index of each part of them and its chunks."""

    def decode_part(thread: int, index: int) -> None:
        if thread not in chunks:
            chunks[thread] = create_chunk(table, min(len(tiles), LARGE_CHUNK_TILE_COUNT))
        visits = Visits(tiles[index * LARGE_CHUNK_TILE_COUNT :][:LARGE_CHUNK_TILE_COUNT])
        start, chunk = 0, chunks[thread]
        while start < len(visits.tiles):
            start = decode_chunk(table, visits, start, chunk)
            check_chunk(chunk, selection)
            function(index, chunk)

    tiles, chunks = list_tiles(table.first_rows), dict[int, Chunk]()
    first_blocks = (tiles[::LARGE_CHUNK_TILE_COUNT] >> TILE_SHIFT).tolist()
    with closing(stream_parts(blocks, zip(first_blocks, itertools.count()))) as parts:
        threads.deal_items(decode_part, parts, len(first_blocks))


def _intersect_ranks(ranks: Indices, others: Indices) -> tuple[Integers, Integers]:
    """Return the indices of the common elements in both ascending arrays."""
    indices = ranks.searchsorted(others)
    items = np.flatnonzero(ranks.take(indices, mode="clip") == others if len(ranks) else [])
    return indices[items], items


@compile_kernel(_nrt=False)
def rank_chunk(numbering: Numbering, slots: Numbering, chunk: Chunk) -> None:
    """Replace the features of shared entries by ranks, and those of valued entries by slots."""
    row_count, valued = chunk.status[ROW_COUNT], chunk.valued
    is_known = replace_by_ranks(numbering, chunk.shared, chunk.ends[SHARED_ENDS, row_count] + 0)
    count = chunk.ends[VALUED_ENDS, row_count] + 0
    for entry in range(count):
        upcoming = valued[np.uint64(min(entry + LOOKAHEAD, count - 1))]
        if upcoming >= SHARED:
            prefetch_word(slots, upcoming & TARGET_MASK)
        if valued[entry] >= SHARED:
            slot = find_rank(slots, valued[entry] & TARGET_MASK)
            valued[entry], is_known = SHARED + slot, is_known & (slot < slots.feature_count)
    chunk.status[HAS_UNKNOWN_FEATURE] |= not is_known


@compile_kernel()
def _mark_private_features(
    chunk: Chunk, increment: int, max_count: int, tile_counts: Indices, is_valued: Flags
) -> int:
    """Add increment for each tile of a private number, and flag those that have values.

    Leave the features of the other valued entries at the start of their list, and count them.
    The counts only steer the steps, so threads may overwrite each other's increments.
    """
    row_count, count = chunk.status[ROW_COUNT], 0
    next_rows = np.zeros(len(tile_counts) if increment * max_count else 0, np.uint16)
    for row in range(0, row_count if len(next_rows) else 0, TILE_ROW_COUNT):
        stop = min(row_count, row + TILE_ROW_COUNT)
        for kind in (PRIVATE_ENDS, VALUED_ENDS):
            items = chunk.private if kind == PRIVATE_ENDS else chunk.valued
            for entry in range(chunk.ends[kind, row], chunk.ends[kind, stop]):
                number = items[entry]
                if number < SHARED and tile_counts[number] < max_count:
                    tile_counts[number] += increment * (next_rows[number] <= row)
                    next_rows[number] = stop
    for entry in range(chunk.ends[VALUED_ENDS, row_count]):
        target = chunk.valued[entry]
        if target >= SHARED:
            chunk.valued[count] = target & TARGET_MASK
            count += 1
        elif not is_valued[target]:
            is_valued[target] = True
    return count
