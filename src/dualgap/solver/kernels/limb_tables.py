"""Sparse tables of the limbs of fixed_point.py, and their encoding."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np

from dualgap.runtime.intrinsics import create_pointer, prefetch_element
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Bytes, Indices, Integers
from dualgap.solver.kernels.codecs import (
    decode_indices,
    decode_integers,
    encode_indices,
    encode_integers,
    encode_ranges,
)

MISSING = np.uint32(2**32 - 1)
_LOOKAHEAD = 32
_MAX_NEW_ROW_RATIO = 2
_WINDOW_SIZE = 2**12


class LimbTable(NamedTuple):
    """indices ascends, and each array of limbs has an element for each index."""

    indices: Indices
    limbs: Sequence[Integers]


def create_empty_table(limb_count: int) -> LimbTable:
    return LimbTable(np.zeros(0, np.uint32), [np.zeros(0, np.int64)] * limb_count)


def encode_tables(*tables: LimbTable) -> bytes:
    parts = [[encode_indices(item.indices), *map(encode_integers, item.limbs)] for item in tables]
    return msgspec.msgpack.encode(parts)


def decode_tables(buffer: Buffer) -> list[LimbTable]:
    return [
        LimbTable(decode_indices(indices), [decode_integers(limb) for limb in limbs])
        for indices, *limbs in msgspec.msgpack.decode(buffer, type=list[list[memoryview]])
    ]


def encode_rows(*sources: tuple[Indices, Indices, Integers]) -> bytes:
    """Like encode_tables. A source has indices, their row numbers, and the rows of limbs.

    Zero rows are omitted.
    """
    parts = []
    for indices, numbers, rows in sources:
        if len(numbers) != len(indices):
            raise ValueError(f"got {len(numbers)} row numbers for {len(indices)} indices")
        if len(indices):
            parts.append(encode_ranges(*_gather_columns(indices, numbers, rows)))
        else:
            parts.append([encode_integers(rows[:0, 0])] * (1 + rows.shape[1]))
    return msgspec.msgpack.encode(parts)


def merge_indices(tables: Sequence[LimbTable]) -> Indices:
    """Return the union. That of NumPy uses a hash table, and takes a hundred times as long."""
    indices = np.sort(np.concatenate([table.indices for table in tables]))
    union: Indices = indices[np.append(True, indices[1:] != indices[:-1])]
    return union


class TableSum:
    """The sum of tables with any indices, which it merges in batches. It changes none of them."""

    def __init__(self, table: LimbTable) -> None:
        self._tables, self._new_row_count = [table], 0
        self._is_merged = not len(table.indices)

    def add_table(self, table: LimbTable, sign: int = 1) -> None:
        if list(map(len, table.limbs)) != [len(table.indices)] * len(self._tables[0].limbs):
            raise ValueError("a table's limbs and indices differ in length")
        if len(table.indices):
            limbs = table.limbs if sign > 0 else [-limb for limb in table.limbs]
            self._tables.append(LimbTable(table.indices, limbs))
            self._new_row_count += len(table.indices)
        if self._new_row_count > _MAX_NEW_ROW_RATIO * len(self._tables[0].indices) + _WINDOW_SIZE:
            self.get_table()

    def get_table(self) -> LimbTable:
        """Omit the rows whose sum is zero."""
        if len(self._tables) > 1 or not self._is_merged:
            self._tables, self._new_row_count = [_merge_tables(self._tables)], 0
            self._is_merged = True
        return self._tables[0]


def _merge_tables(tables: Sequence[LimbTable]) -> LimbTable:
    lengths = np.array([len(table.indices) for table in tables])
    size = min(lengths.sum(), max(int(table.indices.max(initial=0)) for table in tables) + 1)
    merged = LimbTable(
        np.empty(size, np.uint32), [np.empty(size, np.int64) for _ in tables[0].limbs]
    )
    arrays: list[list[Any]] = [
        [
            np.ascontiguousarray(indices, np.uint32),
            *(np.ascontiguousarray(limb, np.int64) for limb in limbs),
        ]
        for indices, limbs in (*tables, merged)
    ]
    addresses = np.array([[array.ctypes.data for array in row] for row in arrays], np.int64)
    count = _merge_rows(addresses[:-1], lengths, addresses[-1])
    for array in arrays[-1]:
        array.resize(count, refcheck=False)
    return merged


@compile_kernel()
def _merge_rows(sources: Integers, lengths: Integers, target: Integers) -> int:
    """Sum tables, one window of indices at a time, and return the row count of target.

    Each table is given by the addresses of its indices and of its limbs.
    """
    cursors, count, limb_count = np.zeros_like(lengths), 0, len(target) - 1
    window, rows = np.zeros((limb_count, _WINDOW_SIZE), np.int64), np.empty(_WINDOW_SIZE, np.uint32)
    is_used, mask = np.zeros(_WINDOW_SIZE, np.uint8), np.uint32(_WINDOW_SIZE - 1)
    while True:
        start = 2**32
        for table in range(len(cursors)):
            if cursors[table] < lengths[table]:
                index = create_pointer(sources[table, 0], np.uint32)[cursors[table]]
                start = min(start, index & -_WINDOW_SIZE)
        if start == 2**32:
            return count
        for table in range(len(cursors)):
            indices, length = create_pointer(sources[table, 0], np.uint32), lengths[table]
            first = stop = cursors[table]
            while stop < length and indices[stop] < start + _WINDOW_SIZE:
                if indices[stop] < start:
                    raise ValueError("a table's indices do not ascend")
                is_used[indices[stop] & mask], stop = 1, stop + 1
            cursors[table] = stop
            for limb in range(limb_count if first < stop else 0):
                values, sums = create_pointer(sources[table, 1 + limb], np.int64), window[limb]
                for row in range(first, stop):
                    sums[indices[row] & mask] += values[row]
        row_count = _list_nonzero_rows(window, is_used, rows)
        merged = create_pointer(target[0], np.uint32)
        for row in range(row_count):
            merged[count + row] = start + rows[row]
        for limb in range(limb_count):
            values, sums = create_pointer(target[1 + limb], np.int64), window[limb]
            for row in range(row_count):
                values[count + row], sums[rows[row]] = sums[rows[row]], 0
        count += row_count


@compile_kernel()
def _list_nonzero_rows(window: Integers, is_used: Bytes, rows: Indices) -> int:
    """Fill rows with the used offsets at which any limb is not 0, and clear is_used."""
    count, groups = np.uint64(0), is_used.view(np.uint64).reshape(-1, 8)
    for group in range(len(groups)):
        union = np.uint64(0)
        for word in range(8):
            union |= groups[group, word]
        if union:
            first = np.uint64(64 * group)
            for offset in range(64):
                is_used[first + np.uint64(offset)] = 0
            for limb in range(len(window)):
                sums = window[limb]
                for offset in range(64):
                    is_used[first + np.uint64(offset)] |= sums[first + np.uint64(offset)] != 0
            for offset in range(64):
                rows[count] = row = first + np.uint64(offset)
                count += np.uint64(is_used[row])
                is_used[row] = 0
    return int(count)


@compile_kernel()
def find_ranks(indices: Indices, known: Indices) -> Indices:
    """Return the rank of each of indices in known, or MISSING. Both ascend."""
    ranks = np.full(len(indices), MISSING, np.uint32)
    index = rank = np.uint64(0)
    while index < len(indices) and rank < len(known):
        left, right = indices[index], known[rank]
        ranks[index] = rank if left == right else MISSING
        index += np.uint64(left <= right)
        rank += np.uint64(right <= left)
    return ranks


@compile_kernel()
def _gather_columns(
    indices: Indices, numbers: Indices, rows: Integers
) -> tuple[Integers, Integers, Integers]:
    """Return the differences of the indices and each limb in one array, with starts and stops."""
    length, limb_count = len(indices), rows.shape[1]
    columns, count, previous = np.empty((1 + limb_count, length), np.int64), np.uint64(0), 0
    for item in range(length):
        upcoming = numbers[np.uint64(min(item + _LOOKAHEAD, length - 1))]
        prefetch_element(rows, limb_count * np.int64(upcoming))
        union = 0
        for limb in range(limb_count):
            columns[1 + limb, count] = value = rows[numbers[item], limb]
            union |= value
        columns[0, count] = indices[item] - previous
        previous = indices[item] + 0 if union else previous
        count += np.uint64(union != 0)
    starts = np.arange(1 + limb_count) * length
    return columns.reshape(-1), starts, starts + np.int64(count)
