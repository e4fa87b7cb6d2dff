"""Minimizes a quadratic with an L1 penalty over the weights that keep their signs."""

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.dense.algebra import solve_system
from dualgap.solver.kernels.arrays import Flags, Floats

# Each weight that reaches 0 costs two triangular solves.
_MAX_ZEROED_COUNT = 256


def minimize_in_orthant(matrix: Floats, slopes: Floats, start: Floats, has_kink: Flags) -> Floats:
    """Descend on (w - start)' matrix (w - start) / 2 - slopes.w, and return w.

    A weight with has_kink stays at 0 once it gets there. Raises LinAlgError unless matrix is
    positive definite.
    """
    factor = np.ascontiguousarray(np.linalg.cholesky(matrix).T)
    return _follow_path(factor, slopes, start, has_kink, _MAX_ZEROED_COUNT)


@compile_kernel()
def _follow_path(
    factor: Floats, slopes: Floats, start: Floats, has_kink: Flags, max_count: int
) -> Floats:
    """Move toward the minimizer until a weight reaches 0, constrain that weight, and repeat.

    Row i of directions changes the i-th such weight by 1 at the least cost, and no earlier one.
    """
    size, weights, target = len(start), start.copy(), solve_system(factor, slopes)
    directions, zeroed = np.empty((max_count, size)), np.empty(max_count, np.int64)
    for index in range(size):
        target[index] += start[index]
    for count in range(max_count):
        fraction, first = 1.0, -1
        for index in range(size):
            if has_kink[index] and target[index] * start[index] < 0:
                own_fraction = weights[index] / (weights[index] - target[index])
                if own_fraction < fraction:
                    fraction, first = own_fraction, index
        if first < 0:
            return target
        unit = np.zeros(size)
        unit[first] = 1.0
        direction = solve_system(factor, unit)
        for earlier in range(count):
            coefficient = direction[zeroed[earlier]]
            for index in range(size):
                direction[index] -= coefficient * directions[earlier, index]
        zeroed[count], pivot, excess = first, direction[first], target[first]
        for index in range(size):
            directions[count, index] = direction[index] / pivot
            weights[index] += fraction * (target[index] - weights[index])
            target[index] -= excess * directions[count, index]
        weights[first] = 0.0
    return weights
