"""A symmetric factorization in double-double whose columns can be reordered."""

from typing import NamedTuple

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Integers
from dualgap.solver.double_double import (
    PAIR_EPSILON,
    Pairs,
    add_multiple,
    add_pairs,
    divide_pairs,
    multiply_pairs,
    sum_products,
)

# The smallest element of D, relative to that of the matrix. Duplicate columns make it singular.
MIN_DIAGONAL_SHARE = 8 * PAIR_EPSILON


class Factorization(NamedTuple):
    """The matrix, with its rows and columns in order, is U^T D U. upper is U, and diagonal is D."""

    order: Integers
    upper: Pairs
    diagonal: Pairs


@compile_kernel(_nrt=False)
def factorize_matrix(factors: Factorization) -> None:
    """Replace the positive semidefinite matrix in factors.upper by its factors."""
    _, upper, diagonal = factors
    for index in range(len(upper)):
        diagonal[index] = MIN_DIAGONAL_SHARE * upper[index, index].real or 1.0
    for index, row in enumerate(upper):
        # A negative element shows the size of the rounding errors.
        if abs(row[index].real) > diagonal[index].real:
            diagonal[index] = row[index] if row[index].real > 0 else -row[index]
        for other in range(index + 1, len(upper)):
            ratio = divide_pairs(row[other], diagonal[index])
            if ratio.real:
                add_multiple(upper[other, other:], -ratio, row[other:])
            row[other] = ratio
        row[:index] = 0
        row[index] = 1


@compile_kernel(_nrt=False)
def solve_leading_system(factors: Factorization, vector: Pairs) -> None:
    """Solve in place for the first len(vector) columns of factors.order."""
    count, upper = len(vector), factors.upper
    for index in range(count):
        add_multiple(vector[index + 1 :], -vector[index], upper[index, index + 1 :])
    for index in range(count - 1, -1, -1):
        total = sum_products(vector[index + 1 :], upper[index, index + 1 :])
        vector[index] = add_pairs(divide_pairs(vector[index], factors.diagonal[index]), -total)


@compile_kernel(_nrt=False)
def move_column(factors: Factorization, source: int, target: int) -> None:
    """Move element source of factors.order to the index target."""
    for index in range(source, target):
        _swap_columns(factors, index)
    for index in range(source - 1, target - 1, -1):
        _swap_columns(factors, index)


@compile_kernel(_nrt=False)
def _swap_columns(factors: Factorization, index: int) -> None:
    """Swap index and index + 1 by a Givens rotation without square roots (Gentleman)."""
    order, upper, diagonal = factors
    order[index], order[index + 1] = order[index + 1], order[index]
    for row in range(index):
        upper[row, index], upper[row, index + 1] = upper[row, index + 1], upper[row, index]
    first, second, coupling = (
        upper[index, index + 2 :],
        upper[index + 1, index + 2 :],
        upper[index, index + 1],
    )
    scaled = multiply_pairs(diagonal[index], coupling)
    total = add_pairs(multiply_pairs(scaled, coupling), diagonal[index + 1])
    first_share, second_share = (
        divide_pairs(scaled, total),
        divide_pairs(diagonal[index + 1], total),
    )
    diagonal[index], diagonal[index + 1] = total, multiply_pairs(diagonal[index], second_share)
    upper[index, index + 1] = first_share
    for other in range(len(first)):
        left, right = first[other], second[other]
        first[other] = add_pairs(
            multiply_pairs(first_share, left), multiply_pairs(second_share, right)
        )
        second[other] = add_pairs(left, -multiply_pairs(coupling, right))
