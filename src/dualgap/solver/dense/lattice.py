"""Finds a small integer combination of vectors that is close to a target."""

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.dense.algebra import compute_factor
from dualgap.solver.kernels.arrays import Floats

# The weight of the error, relative to that of the coefficients, rises in stages. Each stage starts
# from the last reduced basis, which keeps its condition number within the precision of float64.
_ERROR_WEIGHTS = 2.0**10, 2.0**20, 2.0**30, 2.0**40
_LOVASZ_FACTOR = 0.75
# Relative to the square of the dimension. Rounding errors could otherwise sustain a cycle.
_MAX_ITERATION_RATIO = 100


def find_integer_combination(vectors: Floats, target: Floats) -> Floats:
    """Return integers k that nearly minimize |k|^2 + |2^40 * (k @ vectors - target)|^2.

    The entries of vectors must be at most 1 in magnitude.
    """
    count = len(vectors)
    basis, coefficients = np.eye(count), np.zeros(count)
    for weight in _ERROR_WEIGHTS:
        points = np.vstack([basis, coefficients])
        errors = points @ vectors
        errors[-1] -= target
        coordinates = compute_factor(points.T, weight * errors.T).T.copy()
        _reduce_basis(coordinates, points)
        basis, coefficients = points[:-1], points[-1]
    return coefficients


@compile_kernel()
def _reduce_basis(coordinates: Floats, points: Floats) -> None:
    """Apply the LLL algorithm to all rows but the last, and Babai's rounding to the last.

    coordinates is lower triangular, and stays so. points gets the same row operations.
    """
    row, count = 1, len(points) - 1
    for _ in range(_MAX_ITERATION_RATIO * count * count):
        if row >= count:
            break
        _reduce_row(coordinates, points, row)
        left, right = coordinates[row, row - 1], coordinates[row, row]
        norm = np.sqrt(left * left + right * right)
        if norm * norm >= _LOVASZ_FACTOR * coordinates[row - 1, row - 1] ** 2:
            row += 1
            continue
        for matrix in (coordinates, points):
            for column in range(count):
                previous = matrix[row - 1, column]
                matrix[row - 1, column], matrix[row, column] = matrix[row, column], previous
        cosine, sine = left / norm, right / norm
        for other in range(row - 1, count + 1):
            first, second = coordinates[other, row - 1], coordinates[other, row]
            coordinates[other, row - 1] = cosine * first + sine * second
            coordinates[other, row] = cosine * second - sine * first
        coordinates[row - 1, row] = 0.0
        row = max(1, row - 1)
    _reduce_row(coordinates, points, count)


@compile_kernel()
def _reduce_row(coordinates: Floats, points: Floats, row: int) -> None:
    for other in range(row - 1, -1, -1):
        multiple = np.rint(coordinates[row, other] / coordinates[other, other])
        if multiple != 0:
            for column in range(other + 1):
                coordinates[row, column] -= multiple * coordinates[other, column]
            for column in range(points.shape[1]):
                points[row, column] -= multiple * points[other, column]
