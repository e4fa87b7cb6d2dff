"""The rows of a worker's blocks in contiguous arrays that change in place.

Copying into new arrays would hold the rows twice, just when a worker takes over blocks and needs
its memory most. Spare capacity is never written, so it occupies no physical memory.
"""

import ctypes
import sys
from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.data.rows import Rows
from dualgap.solver.arrays import Indices, Integers, Matrix
from dualgap.solver.vectors import LANE_COUNT

_CAPACITY_FACTOR = 2
_NONZEROS_PER_TRIM = 25_000_000
# A block has a size and a start in each of these dimensions.
_ROW, _BINARY, _VALUED = range(3)
# The dimension and the element type of each field of Rows.
_FIELDS: dict[str, tuple[int, type]] = {
    "binary_offsets": (_ROW, np.int64),
    "binary_indices": (_BINARY, np.int32),
    "valued_offsets": (_ROW, np.int64),
    "valued_indices": (_VALUED, np.int32),
    "values": (_VALUED, np.float64),
    "labels": (_ROW, np.float64),
    "weights": (_ROW, np.float64),
}
# These fields have a leading 0, and their elements are positions in the given dimension.
_OFFSET_DIMENSIONS = {"binary_offsets": _BINARY, "valued_offsets": _VALUED}
# The old start, the new start and the size of consecutive rows.
_Move = tuple[list[int], list[int], list[int]]


class RowBuffer:
    """Blocks are stored in the order of block_ids."""

    def __init__(self) -> None:
        self.block_ids: list[int] = []
        self._starts = np.zeros((1, 3), np.int64)
        self._expected_row_count = self._expected_nonzero_count = 0
        self._arrays: dict[str, NDArray[Any]] = {
            name: np.zeros(LANE_COUNT, element_type) for name, (_, element_type) in _FIELDS.items()
        }

    def get_row_offsets(self) -> Integers:
        return self._starts[:, _ROW].copy()

    def get_rows(self) -> Rows:
        """Return writable views, which are valid until the next change."""
        return Rows(
            **{
                name: self._arrays[name][
                    : self._starts[-1, dimension] + (name in _OFFSET_DIMENSIONS)
                ]
                for name, (dimension, _) in _FIELDS.items()
            }
        )

    def create_matrix(self, intercept_index: int) -> Matrix:
        """Return views like those of get_rows, with the padding that the local pass reads."""
        rows = self.get_rows()
        return Matrix(
            rows.binary_offsets.view(np.uint64),
            self._pad_indices("binary_indices"),
            rows.valued_offsets.view(np.uint64),
            self._pad_indices("valued_indices"),
            rows.values,
            intercept_index,
        )

    def _pad_indices(self, name: str) -> Indices:
        indices = self._arrays[name][: self._starts[-1, _FIELDS[name][0]] + LANE_COUNT]
        indices[-LANE_COUNT:] = 0
        return indices.view(np.uint32)

    def reserve_capacity(self, row_count: int, nonzero_count: int) -> None:
        self._expected_row_count, self._expected_nonzero_count = row_count, nonzero_count

    def _estimate_size(self, dimension: int) -> int:
        """Return the size to allocate for, if further blocks have the same share of each part."""
        sizes: list[int] = self._starts[-1].tolist()
        if dimension == _ROW:
            return max(sizes[_ROW], self._expected_row_count)
        growth = self._expected_nonzero_count / max(1, sizes[_BINARY] + sizes[_VALUED])
        return int(sizes[dimension] * max(1.0, growth))

    def change_blocks(
        self, added: dict[int, Rows], removed: Collection[int], appends: bool = False
    ) -> None:
        """added is emptied block by block, to release its memory.

        Blocks are inserted by id, which makes the result independent of their order of arrival.
        With appends they follow the retained blocks, because moving those takes half a pass.
        """
        old_ids, old_starts = np.array(self.block_ids, np.int64), self._starts
        retained = np.flatnonzero(~np.isin(old_ids, [*removed, *added]))
        added_sizes = [
            [rows.row_count, len(rows.binary_indices), len(rows.valued_indices)]
            for rows in added.values()
        ]
        sizes = np.vstack([np.diff(old_starts, axis=0)[retained], *added_sizes])
        block_ids = np.append(old_ids[retained], np.fromiter(added, np.int64))
        # The running maximum keeps the retained blocks in their order.
        keys = block_ids.copy()
        keys[: len(retained)] = -1 if appends else np.maximum.accumulate(old_ids[retained])
        order = keys.argsort(kind="stable")
        self.block_ids = block_ids[order].tolist()
        self._starts = np.vstack([old_starts[0], sizes[order]]).cumsum(axis=0)
        starts, added_starts = np.split(self._starts[order.argsort()], [len(retained)])
        moves = _merge_moves(old_starts[retained], starts, sizes[: len(retained)])
        for name in _FIELDS:
            self._move_blocks(name, moves)
        freed_nonzero_count = 0
        for block_id, start, size in zip([*added], added_starts.tolist(), added_sizes, strict=True):
            rows = added.pop(block_id)
            for name in _FIELDS:
                self._copy_block(name, getattr(rows, name), [0, 0, 0], start, size)
            freed_nonzero_count += rows.nonzero_count
            if freed_nonzero_count >= _NONZEROS_PER_TRIM:
                freed_nonzero_count = 0
                _trim_heap()

    def _move_blocks(self, name: str, moves: list[_Move]) -> None:
        """Apply moves, which are in block order, to one field."""
        dimension, element_type = _FIELDS[name]
        source, size = self._arrays[name], int(self._starts[-1, dimension]) + LANE_COUNT
        capacity = _CAPACITY_FACTOR * (self._estimate_size(dimension) + LANE_COUNT)
        if size <= len(source) <= 2 * capacity:
            moves = [move for move in moves if move[0] != move[1]]
        else:
            self._arrays[name] = np.empty(capacity, element_type)
            self._arrays[name][0] = 0
        # Blocks keep their order, so this sequence never overwrites a block before its move.
        backward = [move for move in moves if move[1][dimension] <= move[0][dimension]]
        forward = [move for move in moves if move[1][dimension] > move[0][dimension]]
        for move in (*backward, *reversed(forward)):
            self._copy_block(name, source, *move)

    def _copy_block(
        self,
        name: str,
        source: NDArray[Any],
        old_start: list[int],
        start: list[int],
        size: list[int],
    ) -> None:
        dimension, first = _FIELDS[name][0], int(name in _OFFSET_DIMENSIONS)
        destination = self._arrays[name][first + start[dimension] :][: size[dimension]]
        destination[:] = source[first + old_start[dimension] :][: size[dimension]]
        if first:
            destination += start[_OFFSET_DIMENSIONS[name]] - old_start[_OFFSET_DIMENSIONS[name]]


def _merge_moves(old_starts: Integers, starts: Integers, sizes: Integers) -> list[_Move]:
    """Return a move for each block, but only one for the unchanged blocks at the beginning.

    Appending a batch then takes no Python step per earlier block. Other moves are not merged,
    because NumPy may copy overlapping ranges through a temporary array.
    """
    is_unchanged = (old_starts == starts) & (starts == sizes.cumsum(axis=0) - sizes)
    count = int(is_unchanged.all(axis=1).cumprod().sum())
    others = zip(*(array[count:].tolist() for array in (old_starts, starts, sizes)), strict=True)
    return [([0, 0, 0], [0, 0, 0], sizes[:count].sum(axis=0).tolist()), *others]


def _trim_heap() -> None:
    """Return freed blocks to the system. glibc keeps those below a live allocation resident."""
    if sys.platform == "linux" and hasattr(libc := ctypes.CDLL(None), "malloc_trim"):
        libc.malloc_trim(ctypes.c_size_t(0))
