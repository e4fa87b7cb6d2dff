"""Puts an estimator's input in a canonical form."""

from typing import Any

import numpy as np
import scipy.sparse
from numpy.typing import NDArray

Floats = NDArray[np.float64]


def merge_duplicate_rows(
    matrix: Any, labels: Floats, weights: Floats
) -> tuple[scipy.sparse.csr_array, Floats, Floats]:
    """Drop rows of weight 0, order the others by content, and sum the weights of equal rows.

    The objective is unchanged. Because the solver stops at a tolerance, its result depends on the
    order of rows; in this form, a permuted input or k copies in place of weight k give one model.
    """
    matrix = scipy.sparse.csr_array(matrix, dtype=np.float64)
    # A fixed random projection makes equal rows adjacent. Equality is then checked exactly.
    keys = matrix @ np.random.default_rng(0).standard_normal(matrix.shape[1])
    # Ordering by the low bits first keeps similar rows, and the classes, spread over all blocks.
    order = np.lexsort((labels, keys.view(np.uint64).byteswap()))
    order = order[weights[order] > 0]
    keys, labels = keys[order], labels[order]
    candidates = 1 + np.flatnonzero((keys[1:] == keys[:-1]) & (labels[1:] == labels[:-1]))
    differences = matrix[order[candidates]] != matrix[order[candidates - 1]]
    is_first = np.ones(len(order), bool)
    is_first[candidates] = np.diff(differences.indptr) > 0
    starts = np.flatnonzero(is_first)
    return matrix[order[starts]], labels[starts], np.add.reduceat(weights[order], starts)


def center_dense_columns(matrix: scipy.sparse.csr_array, weights: Floats) -> Floats:
    """Subtract its mean from each column that every row stores, in place, and return the shifts.

    With an unpenalized intercept this only changes variables: the intercept of the original
    matrix is that of the centered one minus shifts . w. Columns far from 0 are nearly collinear
    with the intercept, which slows the solver.
    """
    matrix.sum_duplicates()
    is_dense = np.bincount(matrix.indices, minlength=matrix.shape[1]) == matrix.shape[0]
    shifts: Floats = is_dense * (weights @ matrix) / weights.sum()
    matrix.data -= shifts[matrix.indices]
    return shifts
