"""A worker's part of the sweep: the starting duals of its rows, and their column sums."""

import numpy as np

from dualgap.solver.arrays import Flags, Floats, Integers
from dualgap.solver.local_matrix import LocalMatrix
from dualgap.solver.new_rows import NewRows
from dualgap.solver.parameters import StartingFit
from dualgap.solver.problem import Problem
from dualgap.solver.starting_fit import convert_to_cold, measure_fit
from dualgap.solver.sweep import UNSET_DUAL, ColumnSums, create_starting_duals


class LocalSweep:
    """Rows outside is_selected keep their base_duals, and add nothing to sums."""

    def __init__(
        self,
        problem: Problem,
        local: LocalMatrix,
        outlier_sizes: Floats,
        quantum: int,
        base_duals: Integers,
        margins: Floats,
        is_selected: Flags,
        sums: ColumnSums,
    ) -> None:
        self._local, self.is_selected, self.sums = local, is_selected, sums
        self.next_row = 0
        labels, weights = local.rows.labels, local.rows.weights
        self.duals = create_starting_duals(problem, quantum, base_duals, margins, labels, weights)
        is_derived = is_selected & (base_duals == UNSET_DUAL)
        self.fit, is_usable = StartingFit(), True
        if problem.is_warm:
            # A slice avoids copies in the usual sweep, which covers all rows.
            selection = slice(None) if is_selected.all() else is_selected
            row_values = margins[selection], labels[selection], weights[selection]
            self.fit, is_usable = measure_fit(problem, *row_values, is_derived[selection])
        if not is_usable:
            margins = np.full(len(margins), problem.constant_margin)
            cold_duals = create_starting_duals(
                convert_to_cold(problem), quantum, base_duals, margins, labels, weights
            )
            np.copyto(self.duals, cold_duals, where=is_derived)
            is_derived &= problem.objective.loss != "hinge"  # Its cold duals are 0.
        if problem.has_outliers:
            self.duals[outlier_sizes > 0] = 0
        self.new_rows = NewRows(problem, is_derived, self.duals, margins, labels, weights)
        self.shift = self.new_rows.apply_own_shift(quantum, self.duals)
        np.copyto(self.duals, base_duals, where=~is_selected)

    def add_rows(self, row_count: int) -> None:
        """Add row_count rows, from next_row on, to sums."""
        rows, part = self._local.rows, slice(self.next_row, self.next_row + row_count)
        self.next_row += row_count
        self.sums.add_rows(
            self._local.matrix, self.is_selected, self.duals, rows.labels, rows.weights, part
        )
