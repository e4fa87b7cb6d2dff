"""A worker's blocks in memory. They do not depend on a job, except through its dense features.

Features have local numbers: first the dense ones, then those of the first rows by frequency, and
then the others as they occur. Those below PRIVATE_COUNT are private: each thread has a copy of
their records and sums. A private feature is spread if it occurs in so many runs of rows that every
thread of a pass meets it. Adding or removing a block renumbers no other block. Features with values
other than 1 have a second number, their slot, for their longer sums.

A row is packed as: its header (int64), its sparse values other than 1 (float64), the numbers of its
shared entries, the numbers and the slots of its valued entries (uint32), its unspread_count and the
numbers of its private entries (uint16), and its label and dense values (float32 if that is exact,
else float64).
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.decay import Decay
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.intrinsics import create_pointer
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Flags, Floats, Indices, Integers
from dualgap.solver.kernels.numbering import FeatureNumbering
from dualgap.solver.kernels.threads import Threads

# An addition to a record that another core has used costs 20 times as much as one to a copy.
PRIVATE_COUNT = 2**16 - 1
# The records of lower numbers stay in the L2 cache, so a row lists them last.
_CACHED_COUNT = 2**13
# A pass deals runs of up to this many consecutive rows to its threads.
MAX_RUN_LENGTH, _RUNS_PER_THREAD = 64, 2
_SAMPLE_ENTRY_COUNT, _SAMPLE_ROW_STRIDE = 2**21, 8
# A header counts the shared, the valued and the private entries, from the lowest bits. Its sign bit
# is set if the label and the dense values are float64.
_COUNT_BITS, _COUNT_MASK, _PRIVATE_MASK, _DOUBLE_FLAG = 23, 2**23 - 1, 2**16 - 1, -(2**63)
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
    weight_scales multiplies the weights of each block's negative and positive rows, and
    margin_shifts is added to its base margins.
    """

    addresses: Integers
    first_rows: Integers
    weight_scales: Floats
    margin_shifts: Floats


class BlockSelection(NamedTuple):
    """A block's key, the factors of its negative and positive weights, and a term of its margins.

    A retired block has left the job's rows, and its statistics are subtracted.
    decay has a further factor for each interval of the block's times, which is 0 for expired rows.
    """

    key: int
    weight_scales: tuple[float, float] = (1.0, 1.0)
    is_retired: bool = False
    margin_shift: float = 0.0
    decay: Decay | None = None


class BlockGroup(NamedTuple):
    """The rows of several blocks in order, and the row count of each by its key.

    Small blocks would spend their time in Python, so they are packed together. A worker
    contributes only blocks that have fingerprints, which are those of fingerprints.py by key.
    """

    rows: Rows
    row_counts: Mapping[int, int]
    fingerprints: Mapping[int, int] = {}


class _NumberedRows(NamedTuple):
    """The arrays of Rows, with numbers and slots in place of features."""

    binary_offsets: Integers
    valued_offsets: Integers
    values: Floats
    labels: Floats
    binary: Indices
    valued: Indices
    slots: Indices


class Entries(NamedTuple):
    """Pointers to the parts of a packed row, and their lengths.

    Only the first unspread_count private entries can be of features that are not spread.
    The label and the dense values are in doubles if is_double, and otherwise in singles.
    """

    values: Any
    shared: Any
    valued: Any
    slots: Any
    private: Any
    singles: Any
    doubles: Any
    shared_count: int
    valued_count: int
    private_count: int
    unspread_count: int
    is_double: bool


@compile_inline_kernel
def read_entries(address: int) -> Entries:
    header = create_pointer(address, np.int64)[0]
    shared_count, valued_count = header & _COUNT_MASK, header >> _COUNT_BITS & _COUNT_MASK
    private_count = header >> 2 * _COUNT_BITS & _PRIVATE_MASK
    shared = address + 8 + 8 * valued_count
    valued = shared + 4 * shared_count
    private = valued + 8 * valued_count + 2
    return Entries(
        create_pointer(address + 8, np.float64),
        create_pointer(shared, np.uint32),
        create_pointer(valued, np.uint32),
        create_pointer(valued + 4 * valued_count, np.uint32),
        create_pointer(private, np.uint16),
        create_pointer(private + 2 * private_count + 3 & -4, np.float32),
        create_pointer(private + 2 * private_count + 7 & -8, np.float64),
        shared_count,
        valued_count,
        private_count,
        int(create_pointer(private - 2, np.uint16)[0]),
        header < 0,
    )


class LocalMatrix:
    """No method may run at the same time as another."""

    def __init__(self, dense_features: tuple[int, ...], threads: Threads) -> None:
        self.dense_features = dense_features
        self.threads = threads
        self.blocks: dict[int, PackedBlock] = {}
        self.numbering, self.slots = FeatureNumbering(threads), FeatureNumbering(threads)
        self._run_counts = np.zeros(PRIVATE_COUNT, np.uint32)
        self.removed_nonzero_count = 0
        self._last_table: tuple[list[BlockSelection], RowTable] | None = None
        for table in (self.numbering, self.slots):
            table.number_features(np.array(dense_features, np.uint32))

    def add_blocks(self, blocks: Mapping[int, Rows]) -> None:
        self.add_groups([BlockGroup(rows, {key: rows.row_count}) for key, rows in blocks.items()])

    def add_groups(self, groups: Sequence[BlockGroup]) -> None:
        """The blocks of one group share their memory until the last of them is removed."""
        all_rows = [group.rows for group in groups]
        if groups and self.numbering.count == len(self.dense_features):
            self.numbering.number_features(_find_frequent_features(all_rows))
        tables = self.numbering, self.numbering, self.slots

        def find_numbers(rows: Rows) -> list[tuple[Indices, Indices, Integers]]:
            binary = require_writable(rows.binary_indices).view(np.uint32)
            valued = require_writable(rows.valued_indices).view(np.uint32)
            pairs = zip(tables, (binary, valued, valued), strict=True)
            return [(features, *table.find_numbers(features)) for table, features in pairs]

        def number_rows(rows: Rows, lookup: list[Any]) -> _NumberedRows:
            for table, result in zip(tables, lookup, strict=True):
                table.add_missing(*result)
            arrays = rows.binary_offsets, rows.valued_offsets, rows.values, rows.labels
            return _NumberedRows(*map(require_writable, arrays), *(item[1] for item in lookup))

        def pack_group(index: int) -> dict[int, PackedBlock]:
            offsets, words = _pack_rows(len(self.dense_features), is_spread, numbered[index])
            return _create_blocks(groups[index], offsets, words.copy())

        numbered = list(map(number_rows, all_rows, self.threads.map_items(find_numbers, all_rows)))
        counts = self._run_counts[: self.numbering.count]
        self.threads.map_items(partial(_count_runs, self.threads.count, counts), numbered)
        is_spread = self.find_spread_features(self.threads.count)
        for blocks in self.threads.map_items(pack_group, range(len(groups))):
            self.blocks.update(blocks)

    def find_spread_features(self, thread_count: int) -> Flags:
        """Return a flag for each private number, and then False for all other numbers."""
        is_spread = (self._run_counts >= _RUNS_PER_THREAD * thread_count) | (thread_count == 1)
        return np.append(is_spread, False)

    def remove_blocks(self, keys: Iterable[int]) -> None:
        self.removed_nonzero_count += sum(self.blocks.pop(key).nonzero_count for key in keys)
        self._last_table = None

    def create_table(self, selection: Sequence[BlockSelection]) -> RowTable:
        """The result is valid until one of its blocks is removed."""
        if self._last_table is None or self._last_table[0] != selection:
            blocks = [self.blocks[item.key] for item in selection]
            addresses = np.array([block.addresses for block in blocks], np.int64).reshape(-1, 4)
            first_rows = np.cumsum([0, *(block.row_count for block in blocks)])
            scales = np.array([item.weight_scales for item in selection], np.float64).reshape(-1, 2)
            shifts = np.array([item.margin_shift for item in selection], np.float64)
            self._last_table = list(selection), RowTable(addresses, first_rows, scales, shifts)
        return self._last_table[1]


def require_writable(array: NDArray[Any]) -> NDArray[Any]:
    """Numba would compile a second kernel for a read-only array."""
    return array if array.flags.writeable else array.copy()


def _create_blocks(group: BlockGroup, offsets: Indices, words: Integers) -> dict[int, PackedBlock]:
    rows, starts = group.rows, np.cumsum([0, *group.row_counts.values()])
    weights = rows.weights.copy() if (rows.weights != 1).any() else None
    base_margins = None if rows.base_margins is None else rows.base_margins.copy()
    arrays = offsets, words, weights, base_margins
    addresses = np.zeros((len(starts), len(arrays)), np.int64)
    for column, array in enumerate(arrays):
        if array is not None:
            # Offsets are relative to the words of the whole group.
            stride = 0 if array is words else array.itemsize
            addresses[:, column] = array.ctypes.data + starts * stride
    nonzero_counts = np.diff(rows.binary_offsets[starts] + rows.valued_offsets[starts]).tolist()
    fields = addresses.tolist(), group.row_counts.values(), nonzero_counts
    return dict(zip(group.row_counts, map(partial(PackedBlock, arrays), *fields), strict=True))


def _find_frequent_features(blocks: Sequence[Rows]) -> Indices:
    """Return features that repeat in a sample of blocks, the most frequent first."""
    limit = _SAMPLE_ENTRY_COUNT // len(blocks)
    parts = [item[:limit] for rows in blocks for item in (rows.binary_indices, rows.valued_indices)]
    features, counts = np.unique(np.concatenate(parts), return_counts=True)
    order = np.argsort(-counts[counts > 1], kind="stable")[:PRIVATE_COUNT]
    frequent: Indices = features[counts > 1][order].astype(np.uint32)
    return frequent


@compile_kernel()
def _count_runs(thread_count: int, counts: Indices, rows: _NumberedRows) -> None:
    """Count the runs in whose sampled rows each number occurs, until it is spread.

    The counts only steer the steps, so threads may overwrite each other's increments.
    """
    next_runs = np.zeros_like(counts)
    parts = (rows.binary_offsets, rows.binary), (rows.valued_offsets, rows.valued)
    for offsets, numbers in parts:
        for row in range(0, len(rows.labels), _SAMPLE_ROW_STRIDE):
            for number in numbers[offsets[row] : offsets[row + 1]]:
                if number < len(counts) and counts[number] < _RUNS_PER_THREAD * thread_count:
                    counts[number] += next_runs[number] <= row // MAX_RUN_LENGTH
                    next_runs[number] = row // MAX_RUN_LENGTH + 1


@compile_kernel()
def _pack_rows(dense_count: int, is_spread: Flags, rows: _NumberedRows) -> tuple[Indices, Integers]:
    """Return the offsets of the rows, and their words, which are part of a larger array."""
    binary_offsets, valued_offsets, values, labels, binary, valued, slots = rows
    offsets, dense = np.zeros(len(labels) + 1, np.uint32), np.zeros(1 + dense_count)
    words = np.empty(len(labels) * (4 + dense_count) + len(binary) // 2 + 2 * len(valued), np.int64)
    shared, private = np.empty(len(binary) + 1, np.uint32), np.empty(len(binary) + 1, np.uint16)
    sparse_entries = np.empty(len(valued), np.uint64)
    for row in range(len(labels)):
        dense[0] = labels[row]
        shared_count = valued_count = private_count = 0
        for entry in range(np.uint64(binary_offsets[row]), np.uint64(binary_offsets[row + 1])):
            number = binary[entry]
            if number < dense_count:
                dense[1 + number] = 1.0
                continue
            # Writing every number to both lists avoids an unpredictable branch.
            shared[np.uint64(shared_count)] = private[np.uint64(private_count)] = number
            shared_count += number >= PRIVATE_COUNT
            private_count += number < PRIVATE_COUNT
        for entry in range(np.uint64(valued_offsets[row]), np.uint64(valued_offsets[row + 1])):
            if valued[entry] < dense_count:
                dense[1 + valued[entry]] = values[entry]
            else:
                sparse_entries[np.uint64(valued_count)] = entry
                valued_count += 1
        is_double = False
        for index in range(len(dense)):
            is_double |= np.float32(dense[index]) != dense[index]
        header = shared_count | valued_count << _COUNT_BITS | private_count << 2 * _COUNT_BITS
        words[offsets[row]] = header | _DOUBLE_FLAG * is_double
        entries = read_entries(words[offsets[row] :].ctypes.data)
        for index in range(shared_count):
            entries.shared[index] = shared[index]
        # Entries that are not spread come first, and then those that need a prefetch.
        unspread_count = spread_count = 0
        for index in range(private_count):
            number = private[index]
            entries.private[unspread_count] = private[np.uint64(spread_count)] = number
            unspread_count += not is_spread[number]
            spread_count += is_spread[number]
        entries.private[-1] = first = unspread_count
        last = private_count - 1
        for index in range(spread_count):
            entries.private[first] = entries.private[last] = number = private[index]
            first += number >= _CACHED_COUNT
            last -= number < _CACHED_COUNT
        for index in range(valued_count):
            entry = sparse_entries[index]
            entries.values[index], entries.slots[index] = values[entry], slots[entry]
            entries.valued[index] = valued[entry]
        for index in range(len(dense)):
            if is_double:
                entries.doubles[index] = dense[index]
            else:
                entries.singles[index] = dense[index]
            dense[index] = 0.0
        size = 4 * shared_count + 2 + 2 * private_count + (8 if is_double else 4) * len(dense)
        offsets[row + 1] = offsets[row] + 1 + 2 * valued_count + (size + 7) // 8
    return offsets, words[: offsets[-1]]
