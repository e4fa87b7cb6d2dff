"""Sparse tables of the limbs of fixed_point.py, and their encoding."""

from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.runtime.intrinsics import prefetch_element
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
_MAX_NEW_ROW_FRACTION = 0.25
_MAX_MERGE_RATIO = 16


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
    """The sum of tables with any indices. Rows with new indices are inserted in batches."""

    def __init__(self, limb_count: int) -> None:
        self._table = create_empty_table(limb_count)
        self._new_rows: list[LimbTable] = []
        self._new_row_count = 0

    def add_table(self, table: LimbTable, sign: int = 1) -> None:
        ranks = find_ranks(table.indices, self._table.indices)
        for sums, limb in zip(self._table.limbs, table.limbs, strict=True):
            add_limb(sums, ranks, limb, sign)
        if len(rows := np.flatnonzero(ranks == MISSING)):
            limbs = [sign * limb[rows] for limb in table.limbs]
            self._new_rows.append(LimbTable(table.indices[rows], limbs))
            self._new_row_count += len(rows)
        if self._new_row_count > _MAX_NEW_ROW_FRACTION * len(self._table.indices):
            self._insert_rows()

    def get_table(self) -> LimbTable:
        """Omit the rows whose sum is zero."""
        self._insert_rows()
        indices, limbs = self._table
        rows = np.flatnonzero(reduce(np.bitwise_or, limbs))
        return LimbTable(indices[rows], [limb[rows] for limb in limbs])

    def _insert_rows(self) -> None:
        if not self._new_rows:
            return
        tables, self._new_rows, self._new_row_count = [self._table, *self._new_rows], [], 0
        tables = [table for table in tables if len(table.indices)]
        indices = merge_indices(tables) if len(tables) > 1 else tables[0].indices
        self._table = LimbTable(
            indices, [np.zeros(len(indices), np.int64) for _ in tables[0].limbs]
        )
        for table in tables:
            # A merge reads all indices, and a search about 20 for each of the table's.
            if _MAX_MERGE_RATIO * len(table.indices) > len(indices):
                ranks = find_ranks(table.indices, indices)
            else:
                ranks = indices.searchsorted(table.indices).astype(np.uint32)
            for sums, limb in zip(self._table.limbs, table.limbs, strict=True):
                add_limb(sums, ranks, limb, 1)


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
def add_limb(sums: Integers, indices: Indices, limb: Integers, sign: int) -> None:
    """Add sign * limb to sums[indices], except where an index is MISSING."""
    if len(limb) != len(indices):
        raise ValueError("a table's limb and indices differ in length")
    for row in range(len(indices)):
        if indices[row] < len(sums):
            sums[indices[row]] += sign * limb[row]
        elif indices[row] != MISSING:
            raise ValueError("a table has an index that is out of range")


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
