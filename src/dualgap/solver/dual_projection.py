"""The move of large_columns.py for hinge loss, when its Gram matrix covers every column.

A hinge solution has about as many duals inside their limits as it has nonzero weights. Their Gram
matrix is ill-conditioned, so the move is long, and the Cauchy-Schwarz inequality overstates its
cost by orders of magnitude. But the dual terms are linear, so the cost can be computed instead.

Let p_i be at most the distance of alpha_i from its limits, let h_i hold the row's entries and then
its label, and let G = sum_i p_i^2 h_i h_i^T. For any t, the move p_i^2 * h_i.t

- is feasible if its length sqrt(t.Gt) is at most 1 (the Dikin ellipsoid);
- changes v, and then the sum of the dual terms, by Gt.

A computed t misses its targets by rounding errors. A second move removes them exactly. Only its
length is known, which bounds its change of any element j by length * sqrt(G_jj).
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from dualgap.solver.arrays import Floats, Integers

# Limits on the squared norms of a row of the inverse Cholesky factor, and of all its rows, relative
# to the inverse of the ridge. The first excludes the columns that depend on earlier ones.
_MAX_ROW_SHARE, _MAX_TRACE_SHARE = 0.02, 0.1
# The remainder is for the second move.
_MAX_FIRST_LENGTH = 0.9


class Projection(NamedTuple):
    """The elements in slots change exactly as requested, and all by changes within errors."""

    slots: Integers
    changes: Floats
    errors: Floats


def generate_projections(
    gram: Floats, relative_error: float, order: Integers, requests: Floats, errors: Floats
) -> Iterator[Projection]:
    """Yield the feasible move, if any, that serves the most leading independent slots of order.

    Each request is known within its error. relative_error bounds that of a sum over the rows or the
    columns, relative to the sum of the terms' magnitudes.
    """
    roots = np.sqrt(np.maximum(gram.diagonal(), 1e-200))
    gram, requests, errors = gram / roots / roots[:, None], requests / roots, errors / roots
    # This also covers the rounding of the products below. The ridge bounds the error's norm.
    entry_error = 4 * relative_error
    ridge = entry_error * len(gram)
    inverse = _invert_factor(gram, order, ridge)
    slots = order[ridge * (inverse**2).sum(axis=1) < _MAX_ROW_SHARE]
    if len(slots) < len(order):
        inverse = _invert_factor(gram, slots, ridge)
    count = np.count_nonzero(
        (np.cumsum((inverse @ requests[slots]) ** 2) < _MAX_FIRST_LENGTH**2)
        & (ridge * np.cumsum((inverse**2).sum(axis=1)) < _MAX_TRACE_SHARE)
    )
    slots, inverse = slots[:count], inverse[:count, :count]

    # The rest is valid for any matrix W = inverse. If |W G W^T - I| <= 1/2, then G^-1 <= 2 W^T W.
    defect = np.linalg.norm(inverse @ gram[np.ix_(slots, slots)] @ inverse.T - np.eye(len(slots)))
    defect += 2 * ridge * (inverse**2).sum()
    solution = inverse @ requests[slots] @ inverse
    changes, size = solution @ gram[slots], abs(solution).sum()
    first_length = math.sqrt(abs(changes[slots] @ solution) + entry_error * size**2)
    misses = (abs(requests - changes) + errors)[slots] + entry_error * size
    second_length = 1.5 * np.linalg.norm(abs(inverse) @ misses)
    if defect <= 0.5 and first_length + second_length < 0.999:
        yield Projection(slots, changes * roots, (entry_error * size + second_length) * roots)


def _invert_factor(gram: Floats, slots: Integers, ridge: float) -> Floats:
    matrix = gram[np.ix_(slots, slots)] + ridge * np.eye(len(slots))
    return np.tril(np.linalg.inv(np.linalg.cholesky(matrix)))
