"""The features of a set of blocks, and where the kernels keep the state of each.

The features of the blocks' dictionaries have private numbers: each thread has a copy of their
records and sums. Every sparse feature has a rank in the numbering, and one with a value other than
1 also has a slot, for its longer sums. Blocks are read only when a numbering is needed.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from dualgap.rows.packed.dictionary import Dictionary
from dualgap.runtime.intrinsics import prefetch_element
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import (
    Bytes,
    Flags,
    Floats,
    Indices,
    Integers,
    Singles,
    allocate_aligned,
)
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import (
    SHARED,
    TARGET_MASK,
    BlockSelection,
    BlockTable,
    PackedBlock,
    Targets,
    create_table,
)
from dualgap.solver.local.chunks import (
    FEATURES,
    HAS_UNKNOWN_FEATURE,
    MIXED,
    ROW_COUNT,
    SHARED_ENDS,
    SHARED_KIND,
    VALUED_ENDS,
    Chunk,
)
from dualgap.solver.local.marking import TableRows, count_tiles, mark_features
from dualgap.solver.local.numbering import (
    EMPTY_NUMBERING,
    LOOKAHEAD,
    Numbering,
    NumberingBuilder,
    create_hash_table,
    find_feature_ranks,
    find_rank,
    list_features,
    map_ranges,
    prefetch_word,
    replace_by_ranks,
    sort_features,
)
from dualgap.solver.local.ranked_copies import RankedCopies, unmap_blocks
from dualgap.solver.local.recoding import Recoder

# An addition to a record that another core has used costs 20 times as much as one to a copy.
MAX_PRIVATE_COUNT = 2**18
# A private feature is spread if it occurs in this many tiles for each thread of a pass.
_TILES_PER_THREAD = 16
# Features keep their ranks when their rows leave, until those are this fraction of the others.
# An idle worker drops them earlier, so that no job has to.
_MAX_REMOVED_FRACTION, _MAX_IDLE_REMOVED_FRACTION = 0.25, 0.1
# A smaller numbering stays in the L2 cache.
_MIN_UNCACHED_BYTE_COUNT = 2**20
StoreWeights = Callable[[Indices | slice, Floats], bool]


class Locations(NamedTuple):
    """The ranks of some features. Those with special_indices have a private number or a slot,
    and the spare one of whichever they lack."""

    ranks: Indices
    special_indices: Integers
    private_numbers: Indices
    slots: Indices


class SpecialFeatures(NamedTuple):
    """bits is 1 at the rank of each feature that has a private number or a slot.

    private_numbers has that of each rank in private, and then 0.
    """

    bits: Bytes = np.zeros(1, np.uint8)
    private: Numbering = EMPTY_NUMBERING
    private_numbers: Indices = np.zeros(1, np.uint32)
    slots: Numbering = EMPTY_NUMBERING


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
    features are only added, and keep their private numbers. record_memory serves the shared records
    and the limbs of the statistics in turn. A space that is_temporary serves one scan, which would
    not repay a smaller numbering.
    """

    def __init__(
        self, dense_features: tuple[int, ...], threads: Threads, is_temporary: bool = False
    ) -> None:
        self.dense_features, self.threads, self._is_temporary = (
            dense_features,
            threads,
            is_temporary,
        )
        self.blocks: dict[int, PackedBlock] = {}
        self.generation = self.reset_count = 0
        self.record_memory = ReusableMemory(threads)
        self.reset_numberings()

    def reset_numberings(self) -> None:
        self.numbering = self.slots = EMPTY_NUMBERING
        # The private number 0 is padding. It has no feature, and so the spare rank and slot.
        self.private_features: Indices = np.full(1, TARGET_MASK + 1, np.uint32)
        self.private_ranks = self.private_slots = np.zeros(1, np.uint32)
        self.slot_ranks, self.special_features = np.zeros(0, np.uint32), SpecialFeatures()
        self._tile_counts = np.zeros(1, np.uint32)
        self._targets = Targets(self.dense_features)
        self._spread_targets: dict[int, Targets] = {}
        self._tables: dict[int, tuple[list[BlockSelection], BlockTable]] = {}
        self._copies = RankedCopies(self.dense_features, self.threads)
        self._digests: set[str] = set()
        self._unnumbered, self._uncounted = set(self.blocks), set[int]()
        self._removed_nonzero_count = 0
        self.reset_count += 1

    def add_blocks(self, blocks: Mapping[int, PackedBlock]) -> None:
        self._unnumbered.update(key for key in blocks if key not in self.blocks)
        self.blocks.update(blocks)
        self._copies.remove_blocks(blocks.keys())
        self._tables = {}

    def remove_blocks(self, keys: Collection[int]) -> None:
        for key in keys:
            nonzero_count = self.blocks.pop(key).header.nonzero_count
            self._removed_nonzero_count += nonzero_count * (key not in self._unnumbered)
            self._unnumbered.discard(key)
            self._uncounted.discard(key)
        self._copies.remove_blocks(keys)
        self._tables = {}

    def has_removed_features(self, is_idle: bool) -> bool:
        """Tell whether so many entries were removed that the numberings should be reset."""
        nonzero_count = sum(block.header.nonzero_count for block in self.blocks.values())
        fraction = _MAX_IDLE_REMOVED_FRACTION if is_idle else _MAX_REMOVED_FRACTION
        return self._removed_nonzero_count > fraction * nonzero_count

    def update_numberings(self, keeps_features: bool = False) -> None:
        """Number the features of the added blocks. Those of removed blocks may be dropped."""
        if not self._unnumbered:
            return
        if not keeps_features and self.has_removed_features(is_idle=False):
            self.reset_numberings()
        blocks = [block for key, block in self.blocks.items() if key in self._unnumbered]
        codes, columns = self._add_dictionaries(dict.fromkeys(item.dictionary for item in blocks))
        limit = max(int(codes.max(initial=0)), *(item.header.feature_count for item in blocks))
        binary, valued = (NumberingBuilder(item, limit, self.threads) for item in self.numberings)
        is_valued = np.zeros(len(self.private_features), bool)
        mark_features(self._get_rows(self._unnumbered), binary, valued, is_valued, self.threads)
        valued.add_features(np.append(columns, self.private_features[1:][is_valued[1:]]))
        self.slots = valued.create_numbering()
        slot_features = list_features(self.slots, self.threads)
        binary.add_features(np.append(codes, slot_features))
        self.numbering = binary.create_numbering(keeps_bitmap=self._is_temporary)
        features = self.private_features[1:]
        self.slot_ranks = find_feature_ranks(self.numbering, slot_features)
        self.private_ranks = find_feature_ranks(self.numbering, self.private_features)
        self.private_slots = find_feature_ranks(self.slots, self.private_features)
        special = np.append(self.private_ranks, self.slot_ranks)
        bits = allocate_aligned((self.numbering.feature_count // 8 + 1,), np.dtype(np.uint8))
        _set_rank_bits(bits, special)
        private = create_hash_table(sort_features(features))
        numbers = np.zeros(len(features) + 1, np.uint32)
        numbers[find_feature_ranks(private, features)] = np.arange(1, len(numbers))
        self.special_features = SpecialFeatures(bits, private, numbers, self.slots)
        self.generation += 1
        self._uncounted |= self._unnumbered
        self._unnumbered.clear()
        self._tables.clear()

    @property
    def numberings(self) -> tuple[Numbering, Numbering]:
        return self.numbering, self.slots

    def find_spread_features(self, thread_count: int) -> Flags:
        """Tell for each private number whether every thread of a pass meets its feature."""
        if thread_count > 1 and self._uncounted:
            max_count = _TILES_PER_THREAD * self.threads.count
            count_tiles(self._get_rows(self._uncounted), self._tile_counts, max_count, self.threads)
            self._uncounted.clear()
        is_spread: Flags = self._tile_counts >= _TILES_PER_THREAD * thread_count
        return is_spread | (thread_count == 1)

    def has_copies(self) -> bool:
        return bool(self._copies.blocks)

    def lacks_copies(self) -> bool:
        """Tell whether copy_blocks would make passes faster."""
        is_slow = self.numbering.words.nbytes >= _MIN_UNCACHED_BYTE_COUNT
        return is_slow and bool(self.blocks) and not self._copies.blocks

    def copy_blocks(self, is_awaited: Callable[[], bool] = lambda: False) -> bool:
        """Until the numberings are reset, tables have ranked copies, if those are faster.

        Return whether they have. is_awaited is that of RankedCopies.update_blocks.
        """
        self.update_numberings()
        if self.lacks_copies():
            self._copies.update_blocks(
                self.blocks, self.numbering, self._create_recoder(), is_awaited
            )
            self._tables = {} if self._copies.blocks else self._tables
        return bool(self._copies.blocks)

    def unmap_copied_blocks(self) -> None:
        """Call this after reading the originals: a fault also maps the neighbouring pages."""
        unmap_blocks(self.blocks[key] for key in self._copies.blocks)

    def discard_copies(self) -> None:
        self._tables = {} if self._copies.blocks else self._tables
        self._copies.discard_blocks()

    def create_table(
        self, selection: Sequence[BlockSelection], thread_count: int = 1
    ) -> BlockTable:
        """Only the features that are spread over thread_count threads are private in the result.

        Scans need no spread. The result is valid until a block is added or removed.
        """
        self.update_numberings()
        if self._tables.get(thread_count, (None,))[0] != selection:
            self._update_copies()
            blocks = [(self._copies.blocks or self.blocks)[item.key] for item in selection]
            table = create_table(blocks, selection, self._get_targets(thread_count))
            self._tables[thread_count] = list(selection), table
        return self._tables[thread_count][1]

    def locate_features(self, features: Indices) -> tuple[Indices, Locations]:
        """Return the indices of those ascending features that have a rank, and their locations."""
        ranks = find_feature_ranks(self.numbering, features)
        indices = np.flatnonzero(ranks < self.numbering.feature_count).astype(np.uint32)
        ranks = ranks.take(indices)
        special = find_special_indices(self.special_features, ranks)
        states = locate_special_features(self.special_features, features.take(indices[special]))
        return indices, Locations(ranks, special, *states)

    def collect_weights(self, visit_parts: Callable[[StoreWeights], list[bool]]) -> ScanWeights:
        """visit_parts returns the results of its argument for some ranks and their weights.

        Other weights are 0.
        """

        def store_part(ranks: Indices | slice, values: Floats) -> bool:
            if not isinstance(ranks, slice):
                return _scatter_weights(weights, ranks, values)
            with np.errstate(over="ignore"):
                weights[ranks] = stored = values.astype(weights.dtype, copy=False)
            return stored is values or bool((stored == values).all())

        for dtype in (np.float32, np.float64):
            weights = allocate_aligned((self.numbering.feature_count + 1,), np.dtype(dtype))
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

    def _add_dictionaries(self, dictionaries: Iterable[Dictionary]) -> tuple[Indices, Indices]:
        """Return the sparse features of the new dictionaries, and those of their columns.

        The most frequent codes of them all get the lowest new private numbers.
        """
        added = [item for item in dictionaries if item.digest not in self._digests]
        dense = np.array(self.dense_features, np.uint32)
        columns = np.concatenate([dense[:0], *(item.columns for item in added)])
        features = np.concatenate([columns, *(item.features for item in added)])
        if added:
            ranges = (np.arange(len(item.features)) for item in added)
            codes = np.concatenate([0 * columns, *ranges])
            known = np.append(self.private_features, dense)
            listed = np.append(known, features[codes.argsort(kind="stable")])
            firsts = np.sort(np.unique(listed, return_index=True)[1])[len(known) :]
            new = listed[firsts[: MAX_PRIVATE_COUNT - len(self.private_features)]]
            self.private_features = np.append(self.private_features, new)
            self._tile_counts = np.pad(self._tile_counts, (0, len(new)))
            self._targets = Targets(self.dense_features, self.private_features)
            self._digests.update(item.digest for item in added)
        self._spread_targets = {1: self._targets}
        return features[~np.isin(features, dense, kind="sort")], np.setdiff1d(columns, dense)

    def _update_copies(self) -> None:
        """Copying a block costs more than it saves in one pass, so most must have a copy."""
        if 2 * len(self._copies.blocks) < len(self.blocks):
            self._copies.discard_blocks()
        elif self._copies.blocks and not self._tables:
            self._copies.update_blocks(self.blocks, self.numbering, self._create_recoder())

    def _create_recoder(self) -> Recoder | None:
        """Return None if no block would gain from it.

        What is spread over all threads is also spread over fewer, and stays so until a reset.
        """
        if len(self._digests) < 2 or len(self._copies.blocks) == len(self.blocks):
            return None
        special, is_spread = self.special_features, self.find_spread_features(self.threads.count)
        numbers = special.private_numbers * is_spread[special.private_numbers]
        return Recoder(self._get_targets(self.threads.count), special.private, numbers)

    def _get_targets(self, thread_count: int) -> Targets:
        if thread_count not in self._spread_targets:
            arguments = self.private_features, self.find_spread_features(thread_count)
            self._spread_targets[thread_count] = Targets(self.dense_features, *arguments)
        return self._spread_targets[thread_count]

    def _get_rows(self, keys: Collection[int]) -> TableRows:
        selection = [BlockSelection(key) for key in self.blocks if key in keys]
        blocks = [self.blocks[item.key] for item in selection]
        return TableRows(create_table(blocks, selection, self._targets), blocks, selection)


@compile_kernel(_nrt=False)
def _set_rank_bits(bits: Bytes, ranks: Indices) -> None:
    for rank in ranks:
        bits[rank >> 3] |= 1 << (rank & 7)


@compile_kernel()
def find_special_indices(special: SpecialFeatures, ranks: Indices) -> Integers:
    indices, count = np.empty(len(ranks), np.int64), 0
    for index in range(len(ranks)):
        if special.bits[np.uint64(ranks[index] >> 3)] >> (ranks[index] & 7) & 1:
            indices[count], count = index, count + 1
    return indices[:count].copy()


@compile_kernel()
def locate_special_features(special: SpecialFeatures, features: Indices) -> tuple[Indices, Indices]:
    """Return their private numbers and their slots."""
    numbers, slots = features.copy(), features.copy()
    replace_by_ranks(special.private, numbers, len(features))
    replace_by_ranks(special.slots, slots, len(features))
    for index in range(len(numbers)):
        numbers[index] = special.private_numbers[numbers[index]]
    return numbers, slots


@compile_kernel(_nrt=False)
def _scatter_weights(weights: Floats | Singles, ranks: Indices, values: Floats) -> bool:
    """Return whether weights holds each of values exactly."""
    is_exact = True
    for index in range(len(ranks)):
        prefetch_element(weights, ranks[np.uint64(min(index + LOOKAHEAD, len(ranks) - 1))])
        weights[ranks[index]] = values[index]
        is_exact &= weights[ranks[index]] == values[index]
    return is_exact


@compile_kernel(_nrt=False)
def rank_chunk(numbering: Numbering, slots: Numbering, chunk: Chunk, keeps_features: bool) -> None:
    """Replace the features of valued entries by slots, and those of shared entries by ranks.

    Only a table without ranks allows keeps_features, which omits the latter.
    """
    row_count, kind = chunk.status[ROW_COUNT], chunk.status[SHARED_KIND]
    count = chunk.ends[SHARED_ENDS, row_count] + 0
    is_known = replace_by_ranks(
        numbering, chunk.shared, count * (kind == FEATURES and not keeps_features)
    )
    is_known &= _replace_targets(numbering, chunk.shared, count * (kind == MIXED), 0)
    is_known &= _replace_targets(
        slots, chunk.valued, chunk.ends[VALUED_ENDS, row_count] + 0, SHARED
    )
    chunk.status[HAS_UNKNOWN_FEATURE] |= not is_known


@compile_kernel(_nrt=False)
def _replace_targets(numbering: Numbering, items: Indices, count: int, base: int) -> bool:
    """Replace each SHARED + feature by base + its rank. Return whether each has one."""
    max_rank = -1
    for entry in range(count):
        upcoming = items[np.uint64(min(entry + LOOKAHEAD, count - 1))]
        if upcoming >= SHARED:
            prefetch_word(numbering, upcoming & TARGET_MASK)
        if items[entry] >= SHARED:
            rank = find_rank(numbering, items[entry] & TARGET_MASK)
            items[entry], max_rank = base + rank, max(max_rank, rank)
    return max_rank < numbering.feature_count
