"""Sparse tables of the limbs of fixed_point.py, and their encoding."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Buffer, Indices, Integers
from dualgap.solver.kernels.codecs import (
    decode_indices,
    decode_integers,
    encode_indices,
    encode_integers,
)
from dualgap.solver.kernels.intrinsics import prefetch_element
from dualgap.solver.kernels.numbering import MISSING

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
    """The sum of tables with any indices. It omits rows whose sum is zero."""

    def __init__(self, limb_count: int) -> None:
        self._indices: Indices = np.zeros(0, np.uint32)
        self._sums: Integers = np.zeros((0, limb_count), np.int64)

    def add_table(self, table: LimbTable, sign: int = 1) -> None:
        limbs = np.array(table.limbs).reshape(self._sums.shape[1], len(table.indices))
        capacity = len(self._indices) + len(table.indices)
        indices, sums = np.empty(capacity, np.uint32), np.empty((capacity, len(limbs)), np.int64)
        count = _merge_rows(self._indices, self._sums, table.indices, limbs, sign, indices, sums)
        self._indices, self._sums = indices[:count], sums[:count]

    def get_table(self) -> LimbTable:
        return LimbTable(self._indices.copy(), [limb.copy() for limb in self._sums.T])


def add_limb(sums: Integers, indices: Indices, limb: Integers, sign: int) -> None:
    """Add sign * limb to sums[indices]."""
    if len(indices) and indices.max() >= len(sums):
        raise ValueError(f"a table has index {indices.max()}, but {len(sums)} rows exist")
    _add_limb(sums, indices, limb.reshape(len(indices)), sign)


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
def _add_limb(sums: Integers, indices: Indices, limb: Integers, sign: int) -> None:
    for index in range(len(indices)):
        sums[indices[index]] += sign * limb[index]


@compile_kernel()
def _merge_rows(
    left_indices: Indices,
    left_rows: Integers,
    right_indices: Indices,
    right_limbs: Integers,
    sign: int,
    indices: Indices,
    rows: Integers,
) -> int:
    """Fill indices and rows with left + sign * right, and return their count."""
    left = right = count = 0
    while left < len(left_indices) and right < len(right_indices):
        # Multiplying by the comparisons avoids an unpredictable branch.
        left_index, right_index = left_indices[np.uint64(left)], right_indices[np.uint64(right)]
        has_left, has_right = int(left_index <= right_index), int(right_index <= left_index)
        union = 0
        for limb in range(len(right_limbs)):
            value = has_left * left_rows[np.uint64(left), limb]
            value += has_right * sign * right_limbs[limb, np.uint64(right)]
            rows[np.uint64(count), limb] = value
            union |= value
        indices[np.uint64(count)] = min(left_index, right_index)
        left, right, count = left + has_left, right + has_right, count + (union != 0)
    count = _append_rows(left_indices[left:], left_rows[left:], 1, indices, rows, count)
    return _append_rows(right_indices[right:], right_limbs.T[right:], sign, indices, rows, count)


@compile_kernel()
def _append_rows(
    added_indices: Indices, added: Integers, sign: int, indices: Indices, rows: Integers, count: int
) -> int:
    for row in range(len(added_indices)):
        union = 0
        for limb in range(rows.shape[1]):
            rows[count, limb] = sign * added[row, limb]
            union |= added[row, limb]
        indices[count] = added_indices[row]
        count += union != 0
    return count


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
