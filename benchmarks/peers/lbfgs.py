"""Diagonally preconditioned L-BFGS, which stops when its gradient certifies the target."""

import numpy as np
from scipy import optimize, sparse
from threadpoolctl import threadpool_limits

from benchmarks.peers.objective import Objective
from benchmarks.peers.task import TARGET_ERROR, Part

# The settings that needed the fewest evaluations on the main job (journal/peers.md).
HISTORY_SIZE = 30
DIAGONAL_EXPONENT = 0.75


def run_lbfgs(
    objective: Objective, max_iterations: int, target_gap: float = TARGET_ERROR
) -> np.ndarray:
    """Start at the best constant model, as dualgap does, and scale by its Hessian diagonal."""
    rate = sum((labels > 0).sum() for _, labels in objective.parts) / objective.row_count
    diagonal = rate * (1 - rate) * sum(objective.executor.map(_sum_squares, objective.parts))
    scales = (objective.row_count / (diagonal + objective.l2_sum)) ** (DIAGONAL_EXPONENT / 2)
    start = np.zeros(len(scales))
    start[0] = np.log(rate / (1 - rate)) / scales[0]
    gap = np.inf

    def evaluate_point(point: np.ndarray) -> tuple[float, np.ndarray]:
        nonlocal gap
        value, gradient, gap = objective.evaluate_weights(scales * point)
        return value, scales * gradient

    def stop_if_certified(_: np.ndarray) -> None:
        if gap <= target_gap:
            raise StopIteration

    with threadpool_limits(1, "blas"):  # Idle BLAS threads would spin during the evaluations.
        result = optimize.minimize(
            evaluate_point,
            start,
            jac=True,
            method="L-BFGS-B",
            callback=stop_if_certified,
            options={"maxiter": max_iterations, "maxcor": HISTORY_SIZE, "ftol": 0, "gtol": 0},
        )
    return scales * result.x


def _sum_squares(part: Part) -> np.ndarray:
    matrix, labels = part
    squares = sparse.csr_matrix((matrix.data**2, matrix.indices, matrix.indptr), matrix.shape)
    return squares.T @ np.ones(len(labels), matrix.dtype)
