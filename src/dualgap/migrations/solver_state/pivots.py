"""The weights of nearly collinear columns, which were solved for in decimal arithmetic.

Each row of matrix maps the solver's weights u to the user's weight w of one pivot column.
"""

import decimal
from collections.abc import Callable
from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from dualgap.migrations.solver_state.model_function import Columns, Floats, Integers
from dualgap.migrations.solver_state.records import Problem, ProximalParameters

Decimals = NDArray[np.object_]
_CONTEXT = decimal.Context(prec=114, traps=[])
_convert_floats: Callable[[Floats], Decimals] = np.frompyfunc(Decimal.from_float, 1, 1)


class PivotSystem:
    """columns lists the columns involved, and pivots the index in it of each row's pivot."""

    def __init__(self, problem: Problem, has_constraint: bool) -> None:
        entries = [(0, feature + 1, value) for feature, value in problem.offsets if has_constraint]
        entries += [
            (pivot + 1, column.feature + 1, value)
            for column in problem.large_columns
            for pivot, value in column.pivots
        ]
        pivot_columns, entry_columns, values = map(np.array, zip(*entries, strict=True))
        self.columns = columns = np.union1d(pivot_columns, entry_columns)
        self._pivots, rows = np.unique(columns.searchsorted(pivot_columns), return_inverse=True)
        self._matrix = np.full((len(self._pivots), len(columns)), Decimal(0))
        self._matrix[rows, columns.searchsorted(entry_columns)] = _convert_floats(-values)
        self._matrix[np.arange(len(self._pivots)), self._pivots] = Decimal(1)

    def solve_weights(
        self, problem: Problem, proximal: ProximalParameters, columns: Columns
    ) -> Floats:
        """Return w. The element of column 0 is meaningless."""
        with decimal.localcontext(_CONTEXT):
            exact_weights = self._minimize_objective(proximal, columns)
        weights: Floats = exact_weights.astype(float) + 0.0
        if problem.is_constrained and not problem.rounds_coupled_weights:
            # One centered column cancels the effect of rounding on the constraint.
            error = self.invert_rows(weights)[0] - self._invert_decimals(exact_weights)[0]
            is_candidate = (weights != 0) & (self._matrix[1:] == 0).all(axis=0)
            offsets = -self._matrix[0].astype(float) * is_candidate
            if offsets.any():
                index = np.argmax(offsets * offsets / columns.strength)
                weights[index] -= error / offsets[index]
        return weights

    def invert_rows(self, weights: Floats) -> Floats:
        """Return u for w."""
        return self._invert_decimals(_convert_floats(weights))

    def _invert_decimals(self, weights: Decimals) -> Floats:
        with decimal.localcontext(_CONTEXT):
            residuals = weights[self._pivots] - self._matrix @ weights
            weights[self._pivots] += _solve_system(self._matrix[:, self._pivots], residuals)
        return weights.astype(float)

    def _minimize_objective(self, proximal: ProximalParameters, columns: Columns) -> Decimals:
        """Block principal pivoting on the signs of w, with Murty's rule against cycles."""
        pivots, matrix, l2, limits = self._pivots, self._matrix, Decimal(proximal.l2), columns.l1
        limits[pivots] = (proximal.l1 + np.where(matrix != 0, limits, 0.0).max(axis=1)) / 2
        limits[self.columns == 0] = np.finfo(float).max
        rho, center, l1 = map(_convert_floats, (columns.rho, columns.center, limits))
        linear = _convert_floats(columns.dual_aggregate) + rho * center
        center[pivots] = matrix @ center
        signs: Integers = np.sign(center.astype(float)).astype(np.int64) * (self.columns != 0)
        min_wrong_count = len(signs) + 1
        for _ in range(200):
            gains, shifted = abs(signs) / (rho + l2), linear - signs * l1
            gains[pivots], shifted[pivots] = 1 / rho[pivots], linear[pivots]
            factors = np.array([[l2 if sign else Decimal(1)] for sign in signs[pivots]])
            scaled = factors * matrix * gains
            system = scaled @ matrix.T + np.diag(abs(signs[pivots]))
            duals = _solve_system(system, scaled @ shifted + (signs * l1)[pivots])
            changes = duals @ matrix
            weights: Decimals = gains * (shifted - changes)
            subgradients = linear - changes - rho * weights
            weights[pivots], subgradients[pivots] = abs(signs[pivots]) * (matrix @ weights), duals
            is_wrong = np.where(signs, (signs * weights < 0) & (l1 > 0), abs(subgradients) > l1)
            wrong = np.flatnonzero(is_wrong)
            if not len(wrong):
                break
            changed = wrong if len(wrong) < min_wrong_count else wrong[-1:]
            min_wrong_count = min(min_wrong_count, len(wrong))
            signs[changed] = np.where(signs, 0, np.where(subgradients > 0, 1, -1))[changed]
        return weights


def _solve_system(matrix: Decimals, right_side: Decimals) -> Decimals:
    table = np.column_stack([matrix, right_side])
    for index in range(len(table)):
        row = table[index] / table[index, index]
        table -= np.outer(table[:, index], row)
        table[index] = row
    return table[:, -1]
