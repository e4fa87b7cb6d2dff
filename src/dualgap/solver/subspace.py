"""Minimizes the objective over the affine hull of a few past models (see anderson.py).

    min_t  gradient.t + t.hessian.t / 2 + sum_j l1_j * |w_j + steps_j.t|

The step commits the result, so audits do not repeat this arithmetic.
"""

from collections.abc import Sequence

import numpy as np

from dualgap.solver.arrays import Floats
from dualgap.solver.codecs import decode_floats
from dualgap.solver.parameters import SubspaceTerms

# The curvature that a snapshot adds, per unit of its row residual.
_RESIDUAL_CURVATURE = 4.0
_MIN_EIGENVALUE = 1e-13
# The final smoothing of the L1 terms costs this share of the last row residual.
_SMOOTHING_SHARE, _SMOOTHING_DECAY = 0.01, 0.03
_MAX_ITERATION_COUNT = 100
_MIN_STEP_SIZE, _MIN_DECREASE_SHARE = 1e-9, 0.1


def minimize_in_subspace(terms: Sequence[SubspaceTerms], row_residuals: Sequence[float]) -> Floats:
    """Return t. terms are of every shard, and the positive row_residuals of every snapshot."""
    size = len(row_residuals) - 1
    if not size:
        return np.zeros(0)
    gradient = np.sum([decode_floats(term.gradient) for term in terms], axis=0)
    hessian = np.sum([decode_floats(term.hessian) for term in terms], axis=0).reshape(size, size)
    l1_terms = np.vstack([decode_floats(term.l1_terms).reshape(-1, size + 1) for term in terms])
    basis = _compute_conjugate_basis(hessian, np.array(row_residuals))
    tolerance = _SMOOTHING_SHARE * row_residuals[-1]
    return basis @ _solve_l1_problem(
        gradient @ basis, l1_terms[:, 0], l1_terms[:, 1:] @ basis, tolerance
    )


def _compute_conjugate_basis(hessian: Floats, row_residuals: Floats) -> Floats:
    """Return B with B^T A B = I, where A is a positive definite overestimate of hessian.

    The duals of a snapshot miss its residuals by sqrt(2 * row_residual), so a smaller change of the
    margins may not show in v. Counting that error as curvature limits the step to what is known.
    """
    differences = np.diff(np.eye(len(row_residuals)), axis=0)
    error_root = differences * np.sqrt(_RESIDUAL_CURVATURE * row_residuals)
    scales = np.sqrt(abs(hessian.diagonal()) + (error_root**2).sum(axis=1))
    values, vectors = np.linalg.eigh((hessian + hessian.T) / (2 * np.outer(scales, scales)))
    root = vectors * np.sqrt(abs(values) + _MIN_EIGENVALUE)
    factor = np.linalg.qr(np.vstack([root.T, error_root.T / scales]), mode="r")
    basis: Floats = np.linalg.inv(factor) / scales[:, None]
    return basis


def _solve_l1_problem(linear: Floats, terms: Floats, matrix: Floats, tolerance: float) -> Floats:
    """Minimize linear.x + |x|^2 / 2 + |terms + matrix x|_1.

    This is a primal-dual Newton method on hypot(term, smoothing), with a falling smoothing.
    """
    if not len(terms):
        return -linear
    point, signs, identity = np.zeros(len(linear)), np.zeros(len(terms)), np.eye(len(linear))
    smoothing = float(abs(terms).max()) + tolerance
    for _ in range(_MAX_ITERATION_COUNT):
        sizes = np.hypot(terms, smoothing)
        slopes = terms / sizes
        curvatures = np.maximum(1 - signs * slopes, (smoothing / sizes) ** 2) / sizes
        gradient = linear + point + slopes @ matrix
        # The Hessian itself would round its identity away.
        root = np.vstack([matrix * np.sqrt(curvatures)[:, None], identity])
        inverse = np.linalg.inv(np.linalg.qr(root, mode="r"))
        step = -inverse @ (gradient @ inverse)
        term_steps, decrease, step_size = matrix @ step, -gradient @ step, 1.0
        signs = np.clip(slopes + curvatures * term_steps, -1.0, 1.0)
        while step_size > _MIN_STEP_SIZE:
            # Each secant slope has no cancellation, although a term can be 1e16 times its change.
            moved = terms + step_size * term_steps
            secant = term_steps @ ((terms + moved) / (sizes + np.hypot(moved, smoothing)))
            secant += step @ (linear + point + step_size * step / 2)
            if secant <= -_MIN_DECREASE_SHARE * decrease:
                point, terms = point + step_size * step, moved
                break
            step_size /= 2
        if decrease < smoothing or step_size <= _MIN_STEP_SIZE:
            if smoothing * len(terms) < tolerance:
                return point
            smoothing *= _SMOOTHING_DECAY
    return np.zeros(len(linear))  # The minimum for a large smoothing can be worse than 0.
