"""Committed duals in memory. They are multiples of a quantum, so most need only 16 bits."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Flags, Integers
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads

# Each step on a piece waits for the GIL, for up to 5 ms beside a busy event loop.
_PIECE_ROW_COUNT = 2**19


class Piece(NamedTuple):
    """The duals are values << shift."""

    values: NDArray[np.signedinteger[Any]]
    shift: int = 0


class CompactDuals:
    """An immutable sequence of int64. Slices and concatenations share their pieces."""

    def __init__(self, pieces: Iterable[Piece]) -> None:
        self.pieces = [piece for piece in pieces if len(piece.values)]
        self._starts = list(accumulate((len(piece.values) for piece in self.pieces), initial=0))

    def __len__(self) -> int:
        return self._starts[-1]

    def __getitem__(self, rows: slice) -> "CompactDuals":
        start, stop, _ = rows.indices(len(self))
        first, last = bisect_right(self._starts, start) - 1, bisect_left(self._starts, stop)
        return CompactDuals(
            Piece(values[max(0, start - offset) : stop - offset], shift)
            for (values, shift), offset in zip(
                self.pieces[first:last], self._starts[first:last], strict=True
            )
        )

    def __array__(self, dtype: object = None, copy: object = None) -> Integers:
        duals = np.empty(len(self), np.int64)
        self.copy_values(duals)
        return duals

    def copy_values(self, target: Integers) -> None:
        for (values, shift), rows in zip(self.pieces, pairwise(self._starts), strict=True):
            np.left_shift(values, shift, out=target[slice(*rows)], dtype=np.int64)


AnyDuals = Integers | CompactDuals
# Some duals, and a start and a stop in them.
DualRange = tuple[AnyDuals, int, int]


def concatenate_duals(parts: Sequence[AnyDuals]) -> CompactDuals:
    lists = (part.pieces if isinstance(part, CompactDuals) else [Piece(part)] for part in parts)
    return CompactDuals(piece for pieces in lists for piece in pieces)


def concatenate_ranges(ranges: Iterable[DualRange]) -> CompactDuals:
    """Adjacent ranges are merged, because each piece costs every later use a Python step."""
    merged: list[DualRange] = []
    for duals, start, stop in ranges:
        is_adjacent = merged and merged[-1][0] is duals and merged[-1][2] == start
        merged.append((duals, merged.pop()[1] if is_adjacent else start, stop))
    return concatenate_duals([duals[start:stop] for duals, start, stop in merged])


def compact_duals(duals: AnyDuals, threads: Threads) -> CompactDuals:
    """Return a lossless copy."""
    pieces = threads.map_items(lambda rows: _create_piece(duals[rows]), _split_rows(duals))
    return CompactDuals(pieces)


def _create_piece(duals: AnyDuals) -> Piece:
    array = np.require(duals, np.int64, ["C", "W"])
    bits, magnitude_bits = _merge_bits(array)
    shift = max(0, (bits & -bits).bit_length() - 1)
    dtype = np.min_scalar_type(~(magnitude_bits >> shift))  # That of a negative number is signed.
    values = np.right_shift(array, shift, out=np.empty(len(array), dtype), casting="unsafe")
    return Piece(values, shift)


@compile_kernel()
def _merge_bits(values: Integers) -> tuple[int, int]:
    """Return the union of the bits of values, and that of the bits that differ from their sign."""
    bits = magnitude_bits = 0
    for index in range(len(values)):
        bits |= values[index]
        magnitude_bits |= values[index] ^ values[index] >> 63
    return bits, magnitude_bits


def expand_duals(duals: AnyDuals, memory: ReusableMemory) -> Integers:
    """Return a copy."""
    source, threads = concatenate_duals([duals]), memory.threads
    target: Integers = memory.allocate_array((len(duals),), np.dtype(np.int64))
    threads.map_items(lambda rows: source[rows].copy_values(target[rows]), _split_rows(target, 4))
    return target


def compare_duals(old: AnyDuals, new: Integers) -> Flags:
    """Tell which rows differ, without an expanded copy of old."""
    flags = np.empty(len(new), bool)
    for rows in _split_rows(new):
        np.not_equal(np.asarray(old[rows]), new[rows], out=flags[rows])
    return flags


def _split_rows(duals: AnyDuals, piece_count: int = 1) -> list[slice]:
    size = piece_count * _PIECE_ROW_COUNT
    return [slice(start, start + size) for start in range(0, len(duals), size)]
