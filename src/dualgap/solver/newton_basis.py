"""The columns in which Newton rounds sum their metric: reduced as in centering.py, not centered.

A Gram matrix squares the condition number, so even double-double would lose the difference of two
columns that agree in 16 digits. With X = Z T for the reduced columns Z, the metric is T^T G T.
"""

import graphlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.double_double import Pairs, add_pairs, multiply_pairs
from dualgap.solver.problem import Problem


class Reductions(NamedTuple):
    """The terms C_kj, with j in targets and k in pivots. A reduced pivot's terms precede its uses.

    Both hold indices into NewtonPoint.columns.
    """

    targets: Integers
    pivots: Integers
    coefficients: Floats


def list_reductions(problem: Problem, columns: Sequence[int]) -> Reductions:
    slots = {column - 1: slot for slot, column in enumerate(columns)}
    pivots = {column.feature: dict(column.pivots) for column in problem.large_columns}
    terms = [
        (slots[feature], slots[pivot], coefficient)
        for feature in graphlib.TopologicalSorter(pivots).static_order()
        for pivot, coefficient in pivots[feature].items()
        if feature in slots and pivot in slots
    ]
    table = np.array(terms, np.float64).reshape(-1, 3).T.copy()
    return Reductions(table[0].astype(np.int64), table[1].astype(np.int64), table[2])


@compile_kernel(_nrt=False)
def reduce_entries(reductions: Reductions, entries: Floats, reduced: Pairs) -> None:
    """Set reduced to the row of Z for a row of X."""
    targets, pivots, coefficients = reductions
    for slot in range(len(entries)):
        reduced[slot] = entries[slot]
    for index in range(len(targets)):
        term = multiply_pairs(complex(-coefficients[index]), complex(entries[pivots[index]]))
        reduced[targets[index]] = add_pairs(reduced[targets[index]], term)


@compile_kernel(_nrt=False)
def reduce_weights(reductions: Reductions, weights: Pairs) -> None:
    """Multiply weights by T in place."""
    targets, pivots, coefficients = reductions
    for index in range(len(targets) - 1, -1, -1):
        term = multiply_pairs(complex(coefficients[index]), weights[targets[index]])
        weights[pivots[index]] = add_pairs(weights[pivots[index]], term)


@compile_kernel(_nrt=False)
def restore_sums(reductions: Reductions, sums: Pairs) -> None:
    """Multiply sums by T^T in place, which turns column sums of Z into those of X."""
    targets, pivots, coefficients = reductions
    for index in range(len(targets)):
        term = multiply_pairs(complex(coefficients[index]), sums[pivots[index]])
        sums[targets[index]] = add_pairs(sums[targets[index]], term)
