"""A worker's rows as one matrix whose indices address the feature records directly.

A change renumbers only the blocks that it adds. Features keep their records when their last row is
removed, until so many rows have been removed that renumbering all others costs little more.
"""

import dataclasses
from collections.abc import Collection, Mapping

import numpy as np

from dualgap.data.rows import Rows
from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Flags, Floats, Indices, Matrix
from dualgap.solver.centering import center_rows
from dualgap.solver.intrinsics import prefetch_upcoming
from dualgap.solver.numbering import FeatureNumbering, extend_array
from dualgap.solver.pivots import list_pivot_terms
from dualgap.solver.problem import Problem
from dualgap.solver.row_buffer import RowBuffer
from dualgap.solver.sweep import convert_labels

# Of the remaining nonzeros.
_MAX_REMOVED_SHARE = 0.5
# A subtraction that cancels more than this leaves only rounding error. The floor is far below the
# rounding of S_j, so the workers' shares of a column still sum to 1.
_MIN_REMAINING_SQUARE_SHARE = 2.0**-24
_CHUNK_SIZE = 2**16


class LocalMatrix:
    """rows and matrix are views of the same arrays, in the order of block_ids.

    The intercept has the feature index problem.feature_count.
    """

    _square_sums: Floats
    _is_valued: Flags
    _nonzero_count: int
    _removed_nonzero_count: int

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self._clear_blocks()

    def get_square_sums(self) -> Floats:
        """Return S_kj, the sum of weight_i * x_ij^2 over these rows, for each record."""
        return self._square_sums[: self.numbering.record_count]

    def list_valued_records(self) -> Indices:
        return np.flatnonzero(self._is_valued[: self.numbering.record_count]).astype(np.uint32)

    def reserve_capacity(self, row_count: int, nonzero_count: int) -> None:
        """Announce the size after the next changes, so that those need not reallocate."""
        self._buffer.reserve_capacity(row_count, nonzero_count)

    def change_blocks(
        self, added: dict[int, Rows], removed: Collection[int], appends: bool = False
    ) -> None:
        """See RowBuffer.change_blocks. After an exception the matrix is empty."""
        try:
            self._change_blocks(added, {*removed, *added}.intersection(self.block_ids), appends)
        except BaseException:
            self._clear_blocks()
            raise

    def has_same_conversion(self, problem: Problem) -> bool:
        """Return whether problem derives the same rows from a stored block as the present one."""
        old, new = (
            (item.class_labels, item.offsets, list_pivot_terms(item))
            for item in (self._problem, problem)
        )
        return old == new

    def change_problem(self, problem: Problem, new_ids: Mapping[int, int]) -> None:
        """Keep only the blocks of new_ids, which maps to their ids in problem and preserves order.

        Requires has_same_conversion. The result has no record without a row, because problem may
        have no row for that column at all. After an exception the matrix is unusable.
        """
        previous, self._problem = self._problem, problem
        has_valid_records = (
            len(new_ids) == len(self.block_ids)
            and self._removed_nonzero_count == 0
            and problem.feature_count == previous.feature_count
            and problem.has_intercept_column == previous.has_intercept_column
        )
        self._buffer.change_blocks({}, set(self.block_ids).difference(new_ids))
        self._buffer.block_ids = [new_ids[block_id] for block_id in self._buffer.block_ids]
        self._update_views()
        if not has_valid_records:
            self._restore_feature_indices()
            self._validate_indices(self.rows)
            self._number_blocks(set(self.block_ids))

    def _change_blocks(
        self, added: dict[int, Rows], removed: Collection[int], appends: bool
    ) -> None:
        for block_id in added:
            added[block_id] = self._convert_block(added[block_id])
        if removed:
            self._subtract_blocks(removed)
        unnumbered_ids = set(added)
        if self._removed_nonzero_count > _MAX_REMOVED_SHARE * self._nonzero_count:
            self._restore_feature_indices()
            unnumbered_ids.update(self.block_ids)
        self._buffer.change_blocks(added, removed, appends)
        self._number_blocks(unnumbered_ids)

    def _validate_indices(self, rows: Rows) -> None:
        feature_count = self._problem.feature_count
        max_index = rows.find_max_index()
        if max_index >= feature_count:
            raise InvalidInputError(
                f"a block has feature index {max_index}, but feature_count is {feature_count}"
            )

    def _convert_block(self, rows: Rows) -> Rows:
        self._validate_indices(rows)
        labels = convert_labels(self._problem, rows.labels)
        return center_rows(self._problem, dataclasses.replace(rows, labels=labels))

    def _number_blocks(self, block_ids: Collection[int]) -> None:
        self._update_views()
        for start, stop in self._list_row_ranges(block_ids):
            self._number_rows(start, stop)

    def _number_rows(self, start: int, stop: int) -> None:
        matrix, numbering, old_count = self.matrix, self.numbering, self.numbering.record_count
        valued_indices = matrix.valued_indices[slice(*matrix.valued_offsets[[start, stop]])]
        binary_indices = matrix.binary_indices[slice(*matrix.binary_offsets[[start, stop]])]
        if matrix.intercept_index == old_count == 0:
            numbering.renumber_indices(np.array([self._problem.feature_count], np.uint32))
        numbering.renumber_indices(valued_indices)
        numbering.renumber_indices(binary_indices)
        self._is_valued = extend_array(self._is_valued, old_count, numbering.record_count)
        self._square_sums = extend_array(self._square_sums, old_count, numbering.record_count)
        self._nonzero_count += self._add_squares(start, stop, 1.0)

    def _subtract_blocks(self, block_ids: Collection[int]) -> None:
        square_sums = self.get_square_sums()
        min_square_sums = _MIN_REMAINING_SQUARE_SHARE * square_sums
        count = sum(self._add_squares(*rows, -1.0) for rows in self._list_row_ranges(block_ids))
        np.maximum(square_sums, min_square_sums, out=square_sums)
        self._nonzero_count -= count
        self._removed_nonzero_count += count

    def _add_squares(self, start: int, stop: int, sign: float) -> int:
        return _add_squares(
            self.matrix, self.rows.weights, start, stop, sign, self._square_sums, self._is_valued
        )

    def _list_row_ranges(self, block_ids: Collection[int]) -> list[tuple[int, int]]:
        offsets = self.row_offsets.tolist()
        return [
            (offsets[index], offsets[index + 1])
            for index, block_id in enumerate(self.block_ids)
            if block_id in block_ids
        ]

    def _restore_feature_indices(self) -> None:
        for indices in (self.rows.binary_indices, self.rows.valued_indices):
            _replace_indices(indices.view(np.uint32), self.numbering.get_features())
        self._clear_records()

    def _clear_blocks(self) -> None:
        self._buffer = RowBuffer()
        self._clear_records()
        self._update_views()

    def _clear_records(self) -> None:
        self.numbering = FeatureNumbering(self._problem.feature_count + 1)
        self._square_sums = np.zeros(0)
        self._is_valued = np.zeros(0, bool)
        self._nonzero_count = self._removed_nonzero_count = 0

    def _update_views(self) -> None:
        self.block_ids = self._buffer.block_ids
        self.row_offsets = self._buffer.get_row_offsets()
        self.rows = self._buffer.get_rows()
        has_records = bool(self.block_ids) or self.numbering.record_count > 0
        has_intercept = self._problem.has_intercept_column and has_records
        self.matrix = self._buffer.create_matrix(0 if has_intercept else -1)


def _replace_indices(indices: Indices, replacements: Indices) -> None:
    for start in range(0, len(indices), _CHUNK_SIZE):
        chunk = indices[start : start + _CHUNK_SIZE]
        chunk[:] = replacements.take(chunk)


@compile_kernel()
def _add_squares(
    matrix: Matrix,
    weights: Floats,
    start: int,
    stop: int,
    sign: float,
    square_sums: Floats,
    is_valued: Flags,
) -> int:
    """Add the rows from start to stop, flag their valued records, and return the nonzero count."""
    binary_offsets, binary_indices, valued_offsets, valued_indices, values, intercept = matrix
    for row in range(start, stop):
        weight = sign * weights[row]
        for entry in range(binary_offsets[row], binary_offsets[row + 1]):
            prefetch_upcoming(square_sums, binary_indices, entry)
            square_sums[binary_indices[entry]] += weight
        for entry in range(valued_offsets[row], valued_offsets[row + 1]):
            prefetch_upcoming(square_sums, valued_indices, entry)
            square_sums[valued_indices[entry]] += weight * values[entry] ** 2
            is_valued[valued_indices[entry]] = True
        if intercept >= 0:
            square_sums[intercept] += weight
    binary_count = binary_offsets[stop] - binary_offsets[start]
    return int(binary_count + valued_offsets[stop] - valued_offsets[start])
