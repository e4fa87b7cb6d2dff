"""Converts an estimator's input to rows in a canonical form, without copying the whole matrix."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, TypeVar

import numpy as np
import scipy.sparse
from numpy.typing import NDArray

from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import Rows, collect_rows
from dualgap.runtime.parallel import count_cores, run_in_order

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]
Result = TypeVar("Result")
BATCH_ENTRY_COUNT = 2**19
MIN_BATCH_ROW_COUNT = 64
MAX_THREAD_COUNT = 8


def create_canonical_rows(matrix: Any, labels: Floats, weights: Floats) -> Rows:
    """Return the distinct rows of a NumPy or CSR matrix.

    Values must stay exact: the certificate covers only the rounding of the solver's own centering.
    """
    order, weights = _merge_duplicate_rows(matrix, labels, weights)

    def convert_batch(batch: slice) -> Rows:
        indices = order[batch]
        return create_rows(_select_rows(matrix, indices), labels[indices], weights[batch])

    batches = _map_batches(convert_batch, matrix, len(order))
    return collect_rows(batches, len(order), matrix.size, matrix.size)


def _merge_duplicate_rows(matrix: Any, labels: Floats, weights: Floats) -> tuple[Indices, Floats]:
    """Return the distinct rows of positive weight, ordered by content, and their summed weights.

    The objective is unchanged. Because the solver stops at a tolerance, its result depends on the
    order of rows; in this form, a permuted input or k copies in place of weight k give one model.
    """
    # A fixed random projection makes equal rows adjacent. Equality is then checked exactly.
    projection = np.random.default_rng(0).standard_normal(matrix.shape[1])
    batches = _map_batches(
        lambda batch: _select_rows(matrix, batch) @ projection, matrix, len(labels)
    )
    keys = np.concatenate(list(batches))
    # Ordering by the low bits first keeps similar rows, and the classes, spread over all blocks.
    order = np.lexsort((labels, keys.view(np.uint64).byteswap()))
    order = order[weights[order] > 0]
    keys, labels = keys[order], labels[order]
    candidates = 1 + np.flatnonzero((keys[1:] == keys[:-1]) & (labels[1:] == labels[:-1]))

    def find_duplicates(batch: slice) -> Indices:
        positions = candidates[batch]
        current, previous = (_select_rows(matrix, order[positions - lag]) for lag in (0, 1))
        return positions.compress(np.diff((current != previous).indptr) == 0)

    is_first = np.ones(len(order), bool)
    for positions in _map_batches(find_duplicates, matrix, len(candidates)):
        is_first[positions] = False
    starts = np.flatnonzero(is_first)
    return order[starts], np.add.reduceat(weights[order], starts)


def _select_rows(matrix: Any, selection: slice | Indices) -> scipy.sparse.csr_array:
    """Return a float64 copy with sorted indices and no duplicate entries."""
    rows = scipy.sparse.csr_array(matrix[selection], dtype=np.float64)
    rows.sum_duplicates()
    return rows


def _map_batches(
    function: Callable[[slice], Result], matrix: Any, row_count: int
) -> Iterator[Result]:
    step = max(MIN_BATCH_ROW_COUNT, int(BATCH_ENTRY_COUNT * matrix.shape[0] / max(1, matrix.size)))
    tasks = (partial(function, slice(start, start + step)) for start in range(0, row_count, step))
    return run_in_order(tasks, min(count_cores(), MAX_THREAD_COUNT))
