"""Adapts the dense block's metric to the present curvature of a classification loss.

The statistics give every row the curvature of the constant model. Rows with a large margin have
almost none, so separable rows or a sentinel of one class make that metric far too large.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.solver.controller.safeguard import Safeguard
from dualgap.solver.dense.algebra import compute_factor
from dualgap.solver.dense.block import DenseState, decode_matrix
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.problem import Problem

# A measurement scans all rows, so jobs that certify within a few steps omit it.
_FIRST_STEP, _INTERVAL = 6, 2
# With hinge loss only the rows on the margin count. They settle late, and keep changing.
_FIRST_HINGE_STEP, _MAX_HINGE_INTERVAL = 40, 10
# The fraction of the old metric that an update keeps, unless the objective exceeds this multiple of
# its minimum. Such a model has overshot, and its curvature says little about the solution's.
_KEPT_FRACTION, _MAX_OBJECTIVE_RATIO = 0.03, 1.005
# If an update changes no diagonal entry of the factor by this ratio, the next waits much longer.
_MIN_CHANGE_RATIO = 1.3


class MetricSchedule(msgspec.Struct, frozen=True):
    """min_objective is the smallest objective at an update, in mean-loss units.

    is_inherited makes a pass measure the factor of all rows: the present one includes the rows and
    the updates of earlier jobs, or the tolerances need one from a single step.
    """

    next_step: int = _FIRST_STEP
    min_objective: float = math.inf
    is_inherited: bool = False

    def is_due(self, problem: Problem, safeguard: Safeguard) -> bool:
        """The fallback needs a constant metric, and textbook CoCoA+ has none."""
        is_variable = not problem.loss.is_quadratic and problem.method == "anchored"
        if not problem.loss.is_smooth:
            is_variable &= problem.has_large_values and safeguard.step_count >= _FIRST_HINGE_STEP
        is_variable &= bool(problem.dense_features) and safeguard.step_fraction == 1
        return is_variable and safeguard.step_count >= self.next_step


def update_metric(
    problem: Problem,
    schedule: MetricSchedule,
    step_count: int,
    objective: float,
    state: DenseState,
    slack_factor: Floats,
) -> tuple[MetricSchedule, DenseState]:
    factor = decode_matrix(state.factor)
    is_trusted = objective < _MAX_OBJECTIVE_RATIO * schedule.min_objective
    kept = math.sqrt(_KEPT_FRACTION if is_trusted else 1.0) * factor
    updated = compute_factor(
        kept, math.sqrt((1 - _KEPT_FRACTION) / problem.curvature) * slack_factor
    )
    old, new = abs(np.diag(factor)), abs(np.diag(updated))
    has_changed = (np.maximum(old, new) > _MIN_CHANGE_RATIO * np.minimum(old, new)).any()
    max_interval = step_count if problem.loss.is_smooth else _MAX_HINGE_INTERVAL
    next_step = step_count + (_INTERVAL if has_changed else max_interval)
    schedule = MetricSchedule(next_step, min(objective, schedule.min_objective))
    return schedule, replace(state, factor=updated.tobytes())
