"""Linear algebra for the dense block, with the same bits on every CPU, which LAPACK does not give.

A Gram matrix would square the condition number, and lose the difference of two timestamps. Every
metric is therefore kept as a factor R, and stands for R'R.
"""

import math
from collections.abc import Iterable

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Flags, Floats
from dualgap.solver.kernels.vectors import (
    LANE_COUNT,
    create_zeros,
    load_lanes,
    load_vector,
    store_vector,
    sum_lanes,
    sum_products,
)

_ITERATIONS_PER_COLUMN = 10
# Each iteration needs a factorization, so a larger block activates all violated columns at once,
# takes a whole step through changes of sign if that lowers the objective, and updates its factor.
# Audits replay the steps of smaller blocks that earlier releases stored, so their bits are fixed.
_MAX_SINGLE_PIVOT_SIZE = 257
# merge_factors factorizes its stack of matrices when that has this many entries.
_MAX_STACK_SIZE = 2**18


@compile_kernel()
def add_factor_rows(factor: Floats, columns: Floats, row_count: int) -> None:
    """Add row_count rows, which are transposed in columns, to the upper triangular factor.

    This uses Householder reflections, and overwrites columns. It skips the vectors in which the
    pivot column is 0, which changes no bit of the factor.
    """
    stride, starts = columns.shape[1], np.empty(row_count // LANE_COUNT, np.int64)
    tail_count = row_count % LANE_COUNT
    tail = row_count - tail_count
    for pivot in range(len(factor)):
        source, diagonal = pivot * stride, factor[pivot, pivot]
        square_sum = sum_products(columns, source, columns, source, row_count)
        if square_sum < 1e-280:
            continue
        vector_count = 0
        for start in range(0, tail, LANE_COUNT):
            is_nonzero = False
            for index in range(start, start + LANE_COUNT):
                is_nonzero |= columns[pivot, index] != 0
            starts[vector_count] = start
            vector_count += is_nonzero
        norm = -np.copysign(np.sqrt(diagonal * diagonal + square_sum), diagonal)
        head = diagonal - norm
        factor[pivot, pivot] = norm
        tail_values = load_lanes(columns, source + tail, tail_count)
        for column in range(pivot + 1, len(factor)):
            target, sums = column * stride, create_zeros(np.float64, LANE_COUNT)
            for index in range(vector_count):
                values = load_vector(columns, source + starts[index])
                sums = sums + values * load_vector(columns, target + starts[index])
            sums = sums + tail_values * load_lanes(columns, target + tail, tail_count)
            scale = (head * factor[pivot, column] + sum_lanes(sums)) / (norm * head)
            factor[pivot, column] += scale * head
            for index in range(vector_count):
                start = starts[index]
                change = load_vector(columns, source + start) * scale
                store_vector(columns, target + start, load_vector(columns, target + start) + change)
            for index in range(tail, row_count):
                columns[column, index] += scale * columns[pivot, index]


def compute_factor(*matrices: Floats) -> Floats:
    """Return the triangular factor of the stacked matrices."""
    columns = np.vstack(matrices).T.copy()
    factor = np.zeros((len(columns), len(columns)))
    add_factor_rows(factor, columns, columns.shape[1])
    return factor


def merge_factors(factors: Iterable[Floats]) -> Floats:
    """Like compute_factor, with memory that does not grow with the number of factors."""
    stack: list[Floats] = []
    for factor in factors:
        if (len(stack) - 1) * factor.size >= _MAX_STACK_SIZE:
            stack = [compute_factor(*stack)]
        stack.append(factor)
    return compute_factor(*stack)


@compile_kernel()
def multiply_vector(matrix: Floats, vector: Floats) -> Floats:
    result = np.empty(len(matrix))
    for row in range(len(matrix)):
        result[row] = sum_products(matrix, row * len(vector), vector, 0, len(vector))
    return result


@compile_kernel()
def invert_factor(factor: Floats) -> Floats:
    """Return T, the transposed inverse, so that T'T is the inverse of the metric."""
    transform = np.zeros_like(factor)
    for row in range(len(factor)):
        transform[row, row] = 1.0
        for other in range(row):
            for column in range(other + 1):
                transform[row, column] -= factor[other, row] * transform[other, column]
        for column in range(row + 1):
            transform[row, column] /= factor[row, row]
    return transform


def compute_whitening_transform(factor: Floats) -> Floats:
    """Like invert_factor, but with a small error in T R' = I instead of R' T = I.

    Only that makes T x accurate for a row x if the columns are linearly dependent.
    """
    return np.flip(invert_factor(np.flip(factor).T.copy())).T.copy()


def _select_columns(factor: Floats, is_selected: Flags) -> Floats:
    """Return the factor of some columns of a triangular one, in quadratic time per omitted one."""
    columns = factor.compress(is_selected, axis=1)
    selected, omitted = columns[is_selected], columns[~is_selected]
    add_factor_rows(selected, omitted.T.copy(), len(omitted))
    return selected


@compile_kernel()
def solve_system(factor: Floats, vector: Floats) -> Floats:
    """Return x with R'R x = vector."""
    size, result = len(vector), vector.copy()
    for row in range(size):
        result[row] = value = result[row] / factor[row, row]
        for column in range(row + 1, size):
            result[column] -= value * factor[row, column]
    for row in range(size - 1, -1, -1):
        product = sum_products(factor, row * size + row + 1, result, row + 1, size - row - 1)
        result[row] = (result[row] - product) / factor[row, row]
    return result


def solve_proximal_problem(
    factor: Floats, gradient: Floats, center: Floats, l1: Floats
) -> tuple[Floats, Floats]:
    """Minimize |factor (w - center)|^2 / 2 - gradient.w + sum_j l1_j * |w_j| by an active set.

    Return w, and the subgradient of the last term that proves its optimality.
    """
    transposed = factor.T.copy()
    norms = np.sqrt(sum(row * row for row in factor))
    weights, signs, is_active = center.copy(), np.sign(center), (center != 0) | (l1 == 0)
    has_block_pivots = len(center) > _MAX_SINGLE_PIVOT_SIZE
    active_factor, is_factored = factor, np.ones(len(center), bool)

    def compute_residual() -> Floats:
        return gradient - multiply_vector(transposed, multiply_vector(factor, weights - center))

    for _ in range(_ITERATIONS_PER_COLUMN * len(center)):
        step, slopes = np.zeros(len(center)), (compute_residual() - l1 * signs)[is_active]
        if has_block_pivots:
            if (is_active & ~is_factored).any():
                active_factor, is_factored = factor, np.ones(len(center), bool)
            active_factor = _select_columns(active_factor, is_active[is_factored])
            is_factored, step[is_active] = is_active.copy(), solve_system(active_factor, slopes)
        else:
            transform = invert_factor(compute_factor(factor[:, is_active]))
            product = multiply_vector(transform, slopes)
            step[is_active] = multiply_vector(transform.T.copy(), product)
        is_crossing = (l1 > 0) & (signs * (weights + step) < 0)
        if has_block_pivots and is_crossing.any():
            terms = l1 * (abs(weights + step) - abs(weights)) - compute_residual() * step
            if math.fsum([*terms, *multiply_vector(factor, step) ** 2 / 2]) < 0:
                weights += step
                signs = np.sign(weights)
                continue
            is_added = is_active & (l1 > 0) & (weights == 0)
            if 0 < (is_added & is_crossing).sum() < is_added.sum():
                is_active &= ~(is_added & is_crossing)
                continue
        if is_crossing.any():
            fractions = np.divide(weights, -step, out=np.ones(len(step)), where=is_crossing)
            index = fractions.argmin()
            weights += fractions[index] * step
            weights[index], is_active[index] = 0.0, False
            if fractions[index] == 0:
                break  # Rounding errors contradict the sign of the column that was just added.
            continue
        weights += step
        residual = compute_residual()
        violations = np.where(is_active, 0.0, (abs(residual) - l1) / norms)
        if violations[index := violations.argmax()] <= 0:
            break
        added = violations > 0 if has_block_pivots else index
        is_active[added], signs[added] = True, np.sign(residual[added])
    subgradient = np.where(weights != 0, l1 * np.sign(weights), compute_residual().clip(-l1, l1))
    return weights + 0.0, subgradient
