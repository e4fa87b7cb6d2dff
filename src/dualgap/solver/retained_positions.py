"""The positions of a shard that its models hold, so that a step costs nothing for empty columns.

Hashed input declares a million features however few occur. A column whose sweep sums and starting
weight are all 0 has entries only in rows whose duals are limited to 0. Its v_j and its weight stay
exactly 0, and it adds nothing to either bound.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.solver.arrays import Flags, Integers
from dualgap.solver.problem import Problem

# Above this share of the positions, selecting and expanding cost about as much as they save.
_MAX_RETAINED_SHARE = 0.5


class RetainedPositions:
    """positions ascends from 0, or is None if every position is retained.

    Otherwise a model's arrays have an element for each of positions, and a last one for an empty
    column, which stands for all others.
    """

    def __init__(self, shard_size: int, positions: Integers | None = None) -> None:
        self._shard_size = shard_size
        self.positions = positions
        self.element_count = shard_size if positions is None else len(positions) + 1

    def select_elements(self, array: NDArray[Any]) -> NDArray[Any]:
        """Convert an array whose last axis is indexed by position to an array of the model."""
        if self.positions is None:
            return array
        selected = np.zeros((*array.shape[:-1], self.element_count), array.dtype)
        selected[..., :-1] = array.take(self.positions, axis=-1)
        return selected

    def expand_elements(self, array: NDArray[Any]) -> NDArray[Any]:
        """Convert a vector of the model to one that is indexed by position."""
        if self.positions is None:
            return array
        expanded = np.full(self._shard_size, array[-1])
        expanded[self.positions] = array[:-1]
        return expanded

    def find_elements(self, positions: Iterable[int]) -> Integers:
        """Return the indices of retained positions in the arrays of the model."""
        array = np.fromiter(positions, np.int64)
        return array if self.positions is None else self.positions.searchsorted(array)


def choose_retained_positions(
    problem: Problem, shard_index: int, is_nonempty: Flags
) -> RetainedPositions:
    """Also retain position 0 and the columns that problem names, which are looked up by index."""
    named = [*problem.locate_offsets(shard_index), *problem.locate_large_columns(shard_index)]
    is_retained = is_nonempty.copy()
    is_retained[[0, *named]] = True
    if np.count_nonzero(is_retained) > _MAX_RETAINED_SHARE * problem.shard_size:
        return RetainedPositions(problem.shard_size)
    return RetainedPositions(problem.shard_size, np.flatnonzero(is_retained))
