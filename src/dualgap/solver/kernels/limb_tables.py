"""Sparse tables of the limbs of fixed_point.py, and their encoding."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.runtime.intrinsics import count_trailing_zeros, prefetch_element
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Indices, Integers
from dualgap.solver.kernels.codecs import (
    decode_indices,
    decode_integers,
    encode_indices,
    encode_integers,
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


def gather_table(
    source: Integers, first_limb: int, limb_count: int, numbers: Indices, indices: Indices
) -> LimbTable:
    """Give each index the row of source with its number. Omit zero rows and MISSING indices."""
    if len(numbers) != len(indices):
        raise ValueError(f"got {len(numbers)} numbers for {len(indices)} indices")
    selected, limbs = np.empty_like(indices), np.empty((limb_count, len(indices)), np.int64)
    count = _gather_rows(source, first_limb, numbers, indices, selected, limbs)
    return LimbTable(selected[:count], list(limbs[:, :count]))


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
        tables = self._tables
        if len(tables) > 1 or not self._is_merged:
            indices = np.concatenate([table.indices for table in tables])
            limbs = np.empty((len(tables[0].limbs), len(indices)), np.int64)
            for row, limb in enumerate(limbs):
                np.concatenate([table.limbs[row] for table in tables], out=limb)
            offsets = np.cumsum([0, *(len(table.indices) for table in tables)])
            size = min(len(indices), int(indices.max()) + 1)
            merged, sums = np.empty(size, np.uint32), np.empty((len(limbs), size), np.int64)
            count = _merge_rows(indices, limbs, offsets, merged, sums)
            # Separate arrays, so that no limb keeps the memory of the others.
            table = LimbTable(merged[:count].copy(), [limb[:count].copy() for limb in sums])
            self._tables, self._new_row_count, self._is_merged = [table], 0, True
        return self._tables[0]


@compile_kernel()
def _merge_rows(
    indices: Indices, limbs: Integers, offsets: Integers, merged: Indices, sums: Integers
) -> int:
    """Sum the tables between offsets, one window of indices at a time. Return the row count."""
    cursors, count = offsets[:-1].copy(), np.uint64(0)
    window = np.zeros((len(limbs), _WINDOW_SIZE), np.int64)
    bitmap, rows = np.zeros(_WINDOW_SIZE // 64, np.int64), np.empty(_WINDOW_SIZE, np.uint32)
    mask, is_nonzero = np.uint32(_WINDOW_SIZE - 1), np.empty(_WINDOW_SIZE, np.bool_)
    while True:
        start = 2**32
        for table in range(len(cursors)):
            if cursors[table] < offsets[table + 1]:
                start = min(start, indices[cursors[table]] & -_WINDOW_SIZE)
        if start == 2**32:
            return int(count)
        for table in range(len(cursors)):
            first = stop = np.uint64(cursors[table])
            end = np.uint64(offsets[table + 1])
            while stop < end and indices[stop] < start + _WINDOW_SIZE:
                if indices[stop] < start:
                    raise ValueError("a table's indices do not ascend")
                offset = indices[stop] & mask
                bitmap[offset >> np.uint32(6)] |= 1 << (offset & 63)
                stop += np.uint64(1)
            cursors[table] = stop
            for limb in range(len(limbs)):
                for row in range(first, stop):
                    window[limb, indices[row] & mask] += limbs[limb, row]
        row_count = 0
        for word in range(len(bitmap)):
            bits, bitmap[word] = bitmap[word], 0
            while bits:
                rows[np.uint64(row_count)] = 64 * word + count_trailing_zeros(bits)
                bits, row_count = bits & bits - 1, row_count + 1
        for row in range(row_count):
            is_nonzero[row] = False
        for limb in range(len(limbs)):
            for row in range(row_count):
                is_nonzero[row] |= window[limb, rows[row]] != 0
        kept_count = np.uint64(0)
        for row in range(row_count):
            rows[kept_count] = rows[row]
            kept_count += np.uint64(is_nonzero[row])
        for row in range(kept_count):
            merged[count + row] = start + rows[row]
        for limb in range(len(limbs)):
            for row in range(kept_count):
                sums[limb, count + row], window[limb, rows[row]] = window[limb, rows[row]], 0
        count += kept_count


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
def _gather_rows(
    source: Integers,
    first_limb: int,
    numbers: Indices,
    indices: Indices,
    selected: Indices,
    limbs: Integers,
) -> int:
    count = np.uint64(0)
    for index in range(len(numbers)):
        upcoming = numbers[min(index + _LOOKAHEAD, len(numbers) - 1)]
        prefetch_element(source, source.shape[1] * np.int64(upcoming))
        union = 0
        for limb in range(len(limbs)):
            limbs[limb, count] = value = source[numbers[index], np.uint64(first_limb + limb)]
            union |= value
        selected[count] = indices[index]
        count += np.uint64((union != 0) & (indices[index] != MISSING))
    return int(count)
