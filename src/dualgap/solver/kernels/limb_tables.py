"""Sparse tables of the limbs of fixed_point.py, and their encoding."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Indices, Integers, extend_array
from dualgap.solver.kernels.codecs import (
    decode_indices,
    decode_integers,
    encode_indices,
    encode_integers,
)
from dualgap.solver.kernels.intrinsics import prefetch_element
from dualgap.solver.kernels.numbering import MISSING, FeatureNumbering

_LOOKAHEAD = 32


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
    selected, limbs = np.empty_like(indices), np.empty((limb_count, len(indices)), np.int64)
    count = _gather_rows(source, first_limb, numbers, indices, selected, limbs)
    return LimbTable(selected[:count], list(limbs[:, :count]))


class TableSum:
    """The sum of tables with any indices."""

    def __init__(self, limb_count: int) -> None:
        self._numbering = FeatureNumbering()
        self._sums: Integers = np.zeros((0, limb_count), np.int64)

    def add_table(self, table: LimbTable, sign: int = 1) -> None:
        numbers = self._numbering.number_features(table.indices)
        self._sums = extend_array(self._sums, self._numbering.count)
        add_table(self._sums, LimbTable(numbers, table.limbs), sign)

    def get_table(self) -> LimbTable:
        indices = self._numbering.get_features()
        order = np.argsort(indices).astype(np.uint32)
        return gather_table(self._sums, 0, self._sums.shape[1], order, indices[order])


def add_table(sums: Integers, table: LimbTable, sign: int) -> None:
    """Add table to the rows of sums that its indices name. They need not ascend."""
    if len(table.indices) and table.indices.max() >= len(sums):
        raise ValueError(f"a table has index {table.indices.max()}, but {len(sums)} rows exist")
    for column, limb in enumerate(table.limbs):
        _add_column(sums, column, table.indices, limb.reshape(len(table.indices)), sign)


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
def _add_column(sums: Integers, column: int, rows: Indices, values: Integers, sign: int) -> None:
    for index in range(len(rows)):
        sums[rows[index], column] += sign * values[index]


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
