"""Removes the bias from the duals of a warm start's new rows.

New rows share new features, so the previous model misjudges all of them in the same direction. A
pass would remove that bias slowly, because it splits each change of v_j among the workers by S_kj,
not by their numbers of new rows. The duals therefore take a Newton step of a common margin:

    alpha_i -= shift * curvature_i,   shift = sum_i alpha_i / sum_i curvature_i over all new rows

No worker knows these sums during the sweep, so each uses those of its own rows. That gives nearly
the same v, but fits the noise of its labels. In the first solve step, it changes to the mean of the
workers' shifts. These changes nearly cancel in v, so they bypass the local model.

The workers of an opening keep their own shifts. They are few, so the noise costs little, whereas
the opening's small rho would amplify the part of the changes that does not cancel.

Hinge loss has no curvature. Its shift is exact: a dual changes from its upper to its lower limit
when the shift passes the row's kink, so the duals sum to 0 at a weighted quantile of the kinks.

The worker's record of its shift is only a cache: any feasible duals are a valid start.
"""

import math
from collections.abc import Sequence

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Flags, Floats, Integers, Matrix, Records
from dualgap.solver.fixed_point import ProductScales
from dualgap.solver.parameters import NewRowShift, StepParameters
from dualgap.solver.problem import Problem
from dualgap.solver.row_operations import update_binary_entries, update_valued_entries
from dualgap.solver.sweep import compute_dual_range

# The Newton step of a worker whose new rows are all in the rare class would be far too long.
_MAX_SHIFT = 3.0


class NewRows:
    """The rows of one worker whose duals a sweep derived from the previous job's model.

    Curvatures are in units of Problem.dual_unit. Only the logistic ones vary with the margin.
    """

    def __init__(
        self,
        problem: Problem,
        is_derived: Flags,
        duals: Integers,
        margins: Floats,
        labels: Floats,
        weights: Floats,
    ) -> None:
        indices = np.flatnonzero(is_derived & _uses_shift(problem))
        self._problem, self._indices, self._derived_duals = problem, indices, duals[indices]
        self._lower, self._upper = compute_dual_range(problem, labels[indices], weights[indices])
        self._curvatures, self._kinks = self._upper, None
        if problem.objective.loss == "hinge":
            self._curvatures = self._upper - self._lower
            self._kinks = labels[indices] - margins[indices]
        if problem.objective.loss == "logistic":
            sizes = np.abs(self._derived_duals)
            self._curvatures = sizes * (1 - sizes / np.maximum(1, self._upper - self._lower))

    def apply_own_shift(self, quantum: int, duals: Integers) -> NewRowShift:
        """Change the sweep's duals, and return the shift that their limits allowed."""
        curvature_sum = float(self._curvatures.sum())
        if curvature_sum == 0:
            return NewRowShift()
        shift = float(self._derived_duals.sum()) / curvature_sum
        if self._kinks is not None:
            order = np.argsort(self._kinks, kind="stable")
            rank = np.cumsum(self._curvatures[order])[:-1].searchsorted(self._upper.sum())
            shift = float(self._kinks[order[rank]])
        shift = min(_MAX_SHIFT, max(-_MAX_SHIFT, shift))
        changes = self._compute_changes(shift, quantum, duals)
        duals[self._indices] += changes
        if self._kinks is None:
            shift = -float(changes.sum()) / curvature_sum
        return NewRowShift(shift, curvature_sum)

    def apply_mean_shift(
        self,
        parameters: StepParameters,
        duals: Integers,
        matrix: Matrix,
        records: Records,
        valued_sums: Integers,
    ) -> None:
        """Change the first solve step's duals, and add the change of v to the step's sums."""
        if parameters.new_row_shift is None:
            return
        changes = self._compute_changes(parameters.new_row_shift, parameters.quantum, duals)
        scales = self._problem.product_scales
        _add_changes(self._indices, changes, scales, duals, matrix, records, valued_sums)

    def _compute_changes(self, shift: float, quantum: int, duals: Integers) -> Integers:
        """Return the feasible multiples of quantum that take duals nearest to the shifted duals."""
        current = duals[self._indices]
        shifted = self._derived_duals - shift * self._curvatures
        if self._kinks is not None:
            shifted = np.where(shift < self._kinks, self._upper, self._lower)
        counts: Floats = np.clip(
            np.rint((shifted - current) / quantum),
            np.ceil((self._lower - current) / quantum),
            np.floor((self._upper - current) / quantum),
        )
        return counts.astype(np.int64) * quantum


def _uses_shift(problem: Problem) -> bool:
    """Without an intercept the optimal duals have a bias too."""
    return problem.is_warm and problem.method == "anchored" and problem.objective.fit_intercept


def merge_shifts(shifts: Sequence[NewRowShift]) -> NewRowShift:
    """Return the common shift that gives the same sum of the duals as shifts."""
    curvature_sum = math.fsum(shift.curvature_sum for shift in shifts)
    total = math.fsum(shift.value * shift.curvature_sum for shift in shifts)
    return NewRowShift(total / max(1.0, curvature_sum), curvature_sum)


@compile_kernel()
def _add_changes(
    indices: Integers,
    changes: Integers,
    scales: ProductScales,
    duals: Integers,
    matrix: Matrix,
    records: Records,
    valued_sums: Integers,
) -> None:
    for index in range(len(indices)):
        row, change = np.uint64(indices[index]), changes[index]
        old_dual = duals[row]
        duals[row] = new_dual = old_dual + change
        update_binary_entries(matrix, row, change, 0.0, records)
        update_valued_entries(matrix, row, old_dual, new_dual, 0.0, scales, records, valued_sums)
