"""A worker's blocks in memory. They do not depend on a job, except through its dense features.

Features have local numbers: first the dense ones, then the frequent ones, of which each thread of a
pass has a private copy, and then all others. Adding or removing a block renumbers no other block.
Features with values other than 1 have a second number, their slot, for their longer sums.

A row is packed as: its entry counts (uint64), its label, its dense values and its other values
(float64), the numbers of its infrequent entries, the numbers and the slots of its valued entries
(uint32), and the numbers of its frequent entries (uint16).
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from dualgap.data.rows import Rows
from dualgap.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Words
from dualgap.solver.kernels.intrinsics import create_pointer
from dualgap.solver.kernels.numbering import FeatureNumbering
from dualgap.solver.kernels.threads import Threads

# The private copies of these records fill half of a typical L2 cache.
_MAX_FREQUENT_COUNT = 16_384
_MIN_FREQUENT_OCCURRENCES, _OCCURRENCE_ROW_COUNT = 16, 64
_SAMPLE_ENTRY_COUNT = 2**21
# The fields of a row's entry counts: infrequent, valued and frequent, from the lowest bits.
COUNT_BITS, COUNT_MASK = 24, 2**24 - 1
OFFSETS_ADDRESS, WORDS_ADDRESS, WEIGHTS_ADDRESS, BASE_MARGINS_ADDRESS = range(4)


class PackedBlock(NamedTuple):
    """arrays keeps the memory of addresses alive. An address of 0 means weights of 1 or no base
    margins. offsets locates each row in words."""

    arrays: tuple[object, ...]
    addresses: list[int]
    row_count: int
    nonzero_count: int


class RowTable(NamedTuple):
    """A sequence of blocks as one kernel argument.

    A row's position in the sequence is first_rows[block] plus its index in the block.
    weight_scales multiplies the weights of each block's negative and positive rows.
    """

    addresses: Integers
    first_rows: Integers
    weight_scales: Floats


class BlockSelection(NamedTuple):
    """A block's key, and the factors of its negative and positive rows' weights.

    A retired block has left the job's rows, and its statistics are subtracted.
    """

    key: int
    weight_scales: tuple[float, float] = (1.0, 1.0)
    is_retired: bool = False


class BlockGroup(NamedTuple):
    """The rows of several blocks in order, and the row count of each by its key.

    Small blocks would spend their time in Python, so they are packed together. They share their
    memory until the last of them is removed.
    """

    rows: Rows
    row_counts: Mapping[int, int]


class LocalMatrix:
    """No method may run at the same time as another."""

    def __init__(self, dense_features: tuple[int, ...], threads: Threads) -> None:
        self.dense_features = dense_features
        self.threads = threads
        self.blocks: dict[int, PackedBlock] = {}
        self.numbering, self.slots = FeatureNumbering(), FeatureNumbering()
        self.frequent_count = 0
        self.removed_nonzero_count = 0
        self._last_table: tuple[list[BlockSelection], RowTable] | None = None
        self._number_first(np.array(dense_features, np.uint32))

    def add_blocks(self, blocks: Mapping[int, Rows]) -> None:
        self.add_groups([BlockGroup(rows, {key: rows.row_count}) for key, rows in blocks.items()])

    def add_groups(self, groups: Sequence[BlockGroup]) -> None:
        all_rows = [group.rows for group in groups]
        if self.numbering.count == len(self.dense_features) and not self.blocks:
            self._number_first(_find_frequent_features(all_rows, self.dense_features))
        tables = self.numbering, self.numbering, self.slots

        def find_numbers(rows: Rows) -> list[tuple[Indices, Indices, Integers]]:
            binary, valued = (
                np.require(indices, requirements="W").view(np.uint32)
                for indices in (rows.binary_indices, rows.valued_indices)
            )
            pairs = zip(tables, (binary, valued, valued), strict=True)
            return [(features, *table.find_numbers(features)) for table, features in pairs]

        def pack_group(index: int) -> dict[int, PackedBlock]:
            return self._pack_group(groups[index], *(numbers for _, numbers, _ in lookups[index]))

        lookups = self.threads.map_items(find_numbers, all_rows)
        for lookup in lookups:
            for table, result in zip(tables, lookup, strict=True):
                table.add_missing(*result)
        for blocks in self.threads.map_items(pack_group, range(len(groups))):
            self.blocks.update(blocks)

    def remove_blocks(self, keys: Iterable[int]) -> None:
        self.removed_nonzero_count += sum(self.blocks.pop(key).nonzero_count for key in keys)
        self._last_table = None

    def create_table(self, selection: Sequence[BlockSelection]) -> RowTable:
        """The result is valid until one of its blocks is removed."""
        if self._last_table is None or self._last_table[0] != selection:
            blocks = [self.blocks[item.key] for item in selection]
            self._last_table = (
                list(selection),
                RowTable(
                    np.array([block.addresses for block in blocks], np.int64).reshape(-1, 4),
                    np.cumsum([0, *(block.row_count for block in blocks)]),
                    np.array([item.weight_scales for item in selection], np.float64).reshape(-1, 2),
                ),
            )
        return self._last_table[1]

    def _number_first(self, features: Indices) -> None:
        for table in (self.numbering, self.slots):
            table.number_features(features)
        self.frequent_count = self.numbering.count

    def _pack_group(
        self, group: BlockGroup, binary: Indices, valued: Indices, slots: Indices
    ) -> dict[int, PackedBlock]:
        rows = group.rows
        offsets = np.zeros(rows.row_count + 1, np.int64)
        entries = (
            np.require(rows.binary_offsets, requirements="W"),
            binary,
            np.require(rows.valued_offsets, requirements="W"),
            valued,
            len(self.dense_features),
            self.frequent_count,
        )
        counts = _count_entries(*entries, offsets)
        words = np.zeros(offsets[-1], np.uint64)
        values, labels = (np.require(item, requirements="W") for item in (rows.values, rows.labels))
        _pack_rows(*entries, slots, values, labels, counts, offsets, words.ctypes.data)
        weights = rows.weights.copy() if (rows.weights != 1).any() else None
        base_margins = None if rows.base_margins is None else rows.base_margins.copy()
        arrays = offsets.astype(np.uint32), words, weights, base_margins
        starts = np.cumsum([0, *group.row_counts.values()])
        # Offsets are relative to the words of the whole group.
        addresses = np.zeros((len(starts), len(arrays)), np.int64)
        for column, array in enumerate(arrays):
            if array is not None:
                addresses[:, column] = array.ctypes.data + starts * array.itemsize * (
                    array is not words
                )
        nonzero_counts = np.diff(rows.binary_offsets[starts] + rows.valued_offsets[starts]).tolist()
        fields = addresses.tolist(), group.row_counts.values(), nonzero_counts
        return dict(zip(group.row_counts, map(partial(PackedBlock, arrays), *fields), strict=True))


def _find_frequent_features(blocks: Sequence[Rows], dense_features: tuple[int, ...]) -> Indices:
    """Return those of a sample of blocks, the most frequent first.

    Each thread must get a share of their rows, so consecutive rows count as one occurrence.
    """
    limit, parts = _SAMPLE_ENTRY_COUNT // max(1, len(blocks)), [np.zeros(0, np.int64)]
    for rows in blocks:
        for indices, offsets in (
            (rows.binary_indices[:limit], rows.binary_offsets),
            (rows.valued_indices[:limit], rows.valued_offsets),
        ):
            runs = offsets[::_OCCURRENCE_ROW_COUNT].searchsorted(np.arange(len(indices)), "right")
            keys = np.sort(runs << 32 | indices)
            parts.append(keys[np.diff(keys, prepend=-1) != 0] & 0xFFFFFFFF)
    features, counts = np.unique(np.concatenate(parts), return_counts=True)
    is_frequent = (counts >= _MIN_FREQUENT_OCCURRENCES) & ~np.isin(features, dense_features)
    order = np.argsort(-counts[is_frequent], kind="stable")[:_MAX_FREQUENT_COUNT]
    frequent: Indices = features[is_frequent][order].astype(np.uint32)
    return frequent


@compile_kernel()
def _count_entries(
    binary_offsets: Integers,
    binary: Indices,
    valued_offsets: Integers,
    valued: Indices,
    dense_count: int,
    frequent_count: int,
    offsets: Integers,
) -> Words:
    """Fill offsets, and return the entry counts of each row."""
    counts = np.empty(len(offsets) - 1, np.uint64)
    for row in range(len(counts)):
        infrequent_count = sparse_count = valued_count = 0
        for entry in range(np.uint64(binary_offsets[row]), np.uint64(binary_offsets[row + 1])):
            infrequent_count += binary[entry] >= frequent_count
            sparse_count += binary[entry] >= dense_count
        for entry in range(np.uint64(valued_offsets[row]), np.uint64(valued_offsets[row + 1])):
            valued_count += valued[entry] >= dense_count
        count = sparse_count - infrequent_count
        counts[row] = infrequent_count | valued_count << COUNT_BITS | count << 2 * COUNT_BITS
        index_word_count = (2 * infrequent_count + count + 3) // 4
        offsets[row + 1] = offsets[row] + 2 + dense_count + 2 * valued_count + index_word_count
    return counts


@compile_kernel()
def _pack_rows(
    binary_offsets: Integers,
    binary: Indices,
    valued_offsets: Integers,
    valued: Indices,
    dense_count: int,
    frequent_count: int,
    slots: Indices,
    values: Floats,
    labels: Floats,
    counts: Words,
    offsets: Integers,
    address: int,
) -> None:
    # Writing every number to both lists avoids an unpredictable branch.
    max_length = (binary_offsets[1:] - binary_offsets[:-1]).max() + 1 if len(counts) else 0
    infrequent, frequent = np.empty(max_length, np.uint32), np.empty(max_length, np.uint16)
    for row in range(len(counts)):
        start, row_counts = address + 8 * offsets[row], np.int64(counts[row])
        create_pointer(start, np.int64)[0] = row_counts
        floats = create_pointer(start + 8, np.float64)
        floats[0] = labels[row]
        infrequent_count = count = 0
        for entry in range(np.uint64(binary_offsets[row]), np.uint64(binary_offsets[row + 1])):
            number = binary[entry]
            if number < dense_count:
                floats[1 + number] = 1.0
                continue
            infrequent[np.uint64(infrequent_count)] = frequent[np.uint64(count)] = number
            infrequent_count += number >= frequent_count
            count += number < frequent_count
        valued_count = row_counts >> COUNT_BITS & COUNT_MASK
        start += 8 * (2 + dense_count + valued_count)
        numbers = create_pointer(start, np.uint32)
        short_numbers = create_pointer(start + 4 * infrequent_count + 8 * valued_count, np.uint16)
        for index in range(infrequent_count):
            numbers[index] = infrequent[index]
        for index in range(count):
            short_numbers[index] = frequent[index]
        index = 0
        for entry in range(np.uint64(valued_offsets[row]), np.uint64(valued_offsets[row + 1])):
            if valued[entry] < dense_count:
                floats[1 + valued[entry]] = values[entry]
            else:
                floats[1 + dense_count + index] = values[entry]
                numbers[infrequent_count + index] = valued[entry]
                numbers[infrequent_count + valued_count + index] = slots[entry]
                index += 1
