"""The anchored problem of a Newton round, with the dense metric of newton_basis.py:

    min_t  g(c + t) - v.t + (T t)^T G (T t) / 2

An active-set method solves it, so L1 zeros are exact. G has the squared condition number of the
columns, which is 1e18 for a shared sentinel of 1e9. All arithmetic is therefore double-double.
Audits replay this module, so it uses only IEEE arithmetic, in a fixed order.
"""

import math
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.double_double import (
    Pairs,
    add_multiple,
    add_pairs,
    divide_pairs,
    multiply_pairs,
    sum_products,
)
from dualgap.solver.factorization import (
    Factorization,
    factorize_matrix,
    move_column,
    solve_leading_system,
)
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.newton_basis import Reductions, reduce_weights, restore_sums
from dualgap.solver.newton_sums import NewtonSums
from dualgap.solver.problem import Problem

# A change of the active set costs size^2 operations. A partial solution is still a descent step.
_MAX_OPERATION_COUNT = 2**30
# Relative to the largest |v_j| of a column. It keeps |v_j| plus its rounding error below l1.
_L1_MARGIN = 1e-26


class NewtonStep(NamedTuple):
    """change is t, reduced_change is T t, products is G T t, and moved_shared is v - T^T G T t.

    factors are those of the metric plus the L2 penalty. Their order starts with the active columns.
    """

    change: Pairs
    reduced_change: Pairs
    products: Pairs
    moved_shared: Pairs
    factors: Factorization


def bound_original_norms(reductions: Reductions, sums: NewtonSums) -> Floats:
    """Bound sqrt(sum_i d_i * x_ij^2) for each original column."""
    norms = sums.norms.astype(np.complex128)
    restore_sums(reductions._replace(coefficients=abs(reductions.coefficients)), norms)
    return norms.real


def solve_newton_system(
    problem: Problem, reductions: Reductions, anchor: Pairs, sums: NewtonSums
) -> NewtonStep:
    size, norms = len(anchor), bound_original_norms(reductions, sums)
    is_penalized = np.sign(np.arange(size, dtype=np.float64))
    l1, scales = problem.l1 * is_penalized, np.sqrt(norms * norms + problem.l2 * is_penalized)
    margins = _L1_MARGIN * math.sqrt(problem.constant_loss * problem.weight_sum) * norms
    l1 -= np.minimum(l1 / 2, margins)
    is_active = (scales > 0) & ((anchor != 0) | (l1 == 0))
    order = np.lexsort([abs(anchor.real) * norms, ~is_active])
    step = NewtonStep(
        np.where(is_active, 0j, -anchor),
        np.empty_like(anchor),
        np.empty_like(anchor),
        np.empty_like(anchor),
        _factorize_metric(reductions, sums.gram, problem.l2, order),
    )
    signs = np.where(anchor.real < 0, -1.0, 1.0) * is_active
    max_iteration_count = min(4 * size + 16, _MAX_OPERATION_COUNT // size**2)
    _minimize_objective(
        reductions,
        sums,
        anchor,
        l1,
        problem.l2 * is_penalized,
        scales,
        signs,
        max_iteration_count,
        step,
    )
    return step


def _factorize_metric(
    reductions: Reductions, gram: Pairs, l2: float, order: Integers
) -> Factorization:
    """Factorize in the reduced columns. With the pivots first, U T is triangular too."""
    pivots = reductions.pivots.tolist()
    ranks = {target: rank for rank, target in enumerate(reductions.targets.tolist())}
    leading = sorted(pivots, key=lambda pivot: ranks.get(pivot, -1))
    initial_order = np.array([*dict.fromkeys([*leading, *order.tolist()])])
    matrix = gram.copy()
    _add_penalty(reductions, l2, matrix)
    matrix = matrix.take(initial_order, axis=0).take(initial_order, axis=1)
    factors = Factorization(initial_order, matrix, np.empty(len(order), np.complex128))
    indices = np.argsort(initial_order)
    permuted = Reductions(
        indices[reductions.targets], indices[reductions.pivots], reductions.coefficients
    )
    _factorize_and_sort(factors, permuted, np.argsort(order))
    return factors


@compile_kernel()
def _add_penalty(reductions: Reductions, l2: float, matrix: Pairs) -> None:
    """Add l2 * a a^T for each row a of T^-1, except the intercept's."""
    row = np.empty(len(matrix), np.complex128)
    for slot in range(1, len(matrix)):
        row[:] = 0
        row[slot] = 1
        for index, pivot in enumerate(reductions.pivots):
            if pivot == slot:
                row[reductions.targets[index]] = -reductions.coefficients[index]
        for other in range(len(matrix)):
            if row[other].real:
                add_multiple(matrix[other], multiply_pairs(complex(l2), row[other]), row)


@compile_kernel(_nrt=False)
def _factorize_and_sort(factors: Factorization, reductions: Reductions, ranks: Integers) -> None:
    factorize_matrix(factors)
    for row in factors.upper:
        restore_sums(reductions, row)
    for source in range(len(ranks)):
        target = source
        while target and ranks[factors.order[target - 1]] > ranks[factors.order[source]]:
            target -= 1
        move_column(factors, source, target)


def round_iterate(step: NewtonStep, iterate: Pairs) -> Floats:
    """Return float64 weights near iterate in the metric (Babai's nearest plane algorithm).

    The weights with the largest terms in the margins are rounded first, and the others compensate.
    """
    weights = iterate.real.copy()
    _round_weights(step.factors, iterate, weights)
    return weights


@compile_kernel()
def _round_weights(factors: Factorization, iterate: Pairs, weights: Floats) -> None:
    count = len(iterate)
    errors = np.zeros(count, np.complex128)
    for index in range(count - 1, -1, -1):
        column = factors.order[index]
        correction = sum_products(factors.upper[index, index + 1 : count], errors[index + 1 :])
        if weights[column]:
            weights[column] = add_pairs(iterate[column], -correction).real
        errors[index] = add_pairs(complex(weights[column]), -iterate[column])


@compile_kernel()
def _minimize_objective(
    reductions: Reductions,
    sums: NewtonSums,
    anchor: Pairs,
    l1: Floats,
    l2: Floats,
    scales: Floats,
    signs: Floats,
    max_iteration_count: int,
    step: NewtonStep,
) -> None:
    """Complete step in place. signs is 0 for the columns that are not active."""
    change, _, _, moved_shared, factors = step
    order, count, direction = factors.order, int(np.count_nonzero(signs)), np.empty_like(change)
    _move_shared(reductions, sums, step)
    for _ in range(max_iteration_count):
        for index, column in enumerate(order[:count]):
            weight = add_pairs(anchor[column], change[column])
            slope = add_pairs(
                multiply_pairs(weight, complex(l2[column])), complex(signs[column] * l1[column])
            )
            direction[index] = add_pairs(moved_shared[column], -slope)
        solve_leading_system(factors, direction[:count])
        # The step ends where the first weight reaches 0.
        length, blocking_index = 1 + 0j, -1
        for index, column in enumerate(order[:count]):
            if l1[column] and signs[column] * direction[index].real < 0:
                limit = divide_pairs(add_pairs(anchor[column], change[column]), -direction[index])
                if limit.real < length.real:
                    length, blocking_index = limit, index
        for index, column in enumerate(order[:count]):
            change[column] = add_pairs(change[column], multiply_pairs(length, direction[index]))
        if blocking_index >= 0:
            column = order[blocking_index]
            change[column], signs[column] = -anchor[column], 0.0
            count -= 1
            move_column(factors, blocking_index, count)
        _move_shared(reductions, sums, step)
        if blocking_index >= 0:
            continue
        max_violation, entering_index = 0.0, -1
        for index, column in enumerate(order[count:]):
            excess = abs(moved_shared[column].real) - (1 + 4 * EPSILON) * l1[column]
            if scales[column] and excess > max_violation * scales[column]:
                max_violation, entering_index = excess / scales[column], count + index
        if entering_index < 0:
            break
        move_column(factors, entering_index, count)
        signs[order[count]] = np.sign(moved_shared[order[count]].real)
        count += 1


@compile_kernel(_nrt=False)
def _move_shared(reductions: Reductions, sums: NewtonSums, step: NewtonStep) -> None:
    """Derive the other vectors of step from step.change."""
    change, reduced_change, products, moved_shared, _ = step
    for column in range(len(change)):
        reduced_change[column], products[column] = change[column], 0
    reduce_weights(reductions, reduced_change)
    for column in range(len(change)):
        if reduced_change[column].real:
            add_multiple(products, reduced_change[column], sums.gram[column])
    for column in range(len(change)):
        moved_shared[column] = -products[column]
    restore_sums(reductions, moved_shared)
    add_multiple(moved_shared, 1 + 0j, sums.shared)
