"""The part of an audit that is particular to a version of a Newton round."""

import threading

import numpy as np

from dualgap.solver.arrays import Floats, Integers, Matrix
from dualgap.solver.newton import NewtonSearch, create_newton_step, derive_model
from dualgap.solver.newton_bounds import compare_sums
from dualgap.solver.newton_rows import clip_duals, create_newton_rows, find_newton_slots, solve_rows
from dualgap.solver.newton_sums import NewtonAccumulator, decode_newton_sums
from dualgap.solver.problem import Problem


class NewtonAuditor:
    """step is the replayed step, whose model the shards must hold."""

    def __init__(self, problem: Problem, search: NewtonSearch) -> None:
        self._problem, self._search = problem, derive_model(problem, search)
        self.step = create_newton_step(self._search)
        self._slots = find_newton_slots(self._search.point, np.arange(problem.feature_count))
        self._accumulator, self._lock = NewtonAccumulator(len(search.columns)), threading.Lock()
        self._infeasible_count = 0

    def add_block(
        self, matrix: Matrix, labels: Floats, weights: Floats, duals: Integers
    ) -> tuple[Floats, Integers]:
        """Return the block sums and the clipped duals. matrix has the original values."""
        problem, point = self._problem, self._search.point
        rows = create_newton_rows(problem, point, matrix, self._slots, labels, weights)
        part = NewtonAccumulator(len(point.columns))
        infeasible_count = part.add_rows(rows, duals)
        with self._lock:
            self._accumulator.add_part(part.encode_part())
            self._infeasible_count += infeasible_count
        sums, _ = solve_rows(problem, point, rows, duals, *np.array([[0], [len(duals)]]))
        return sums[0], clip_duals(problem, rows, duals)

    def list_mismatches(self) -> list[str]:
        search, size = self._search, len(self._search.columns)
        if self._infeasible_count:
            return [f"{self._infeasible_count} duals are outside their feasible range"]
        if not search.step_length:
            return []  # The model is the anchor, and has no dual bound.
        recomputed = decode_newton_sums(size, self._accumulator.encode_total())
        names = compare_sums(self._problem, decode_newton_sums(size, search.sums), recomputed)
        return [f"Newton round: {name} recomputed from rows and duals differs" for name in names]
