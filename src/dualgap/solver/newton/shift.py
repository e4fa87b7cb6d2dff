"""A damped proximal Newton step from z, which the leader takes after the anchor step.

With the Hessian H of hessian.py and a diagonal ridge, the weights and their anchor move to

    u = argmin  damping * |u - z|_H^2 / 2 + |u - z|_ridge^2 / 2 - v.(u - z) + g(u).

Rounds move collinear features at a speed that is inverse to rho. This step does that instead, so
frequent features can keep the large rho that reconciles the workers. Any u is valid, as any anchor
is: each ShardStep records it, and audits do not repeat its computation.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.controller.safeguard import Safeguard
from dualgap.solver.controller.tuning import Tuning
from dualgap.solver.dense.block import DenseBlock, DenseState, decode_sums, decode_vector
from dualgap.solver.kernels.arrays import Floats, Indices, Singles
from dualgap.solver.method.columns import compute_column
from dualgap.solver.method.frequent_columns import decode_features, decode_singles, merge_rows
from dualgap.solver.newton.hessian import Hessian, choose_sample_fraction, estimate_hessian
from dualgap.solver.newton.lasso import minimize_in_orthant
from dualgap.solver.parameters import (
    FrequentColumns,
    ProximalParameters,
    ShardStep,
    WeightShift,
    WorkerReport,
)
from dualgap.solver.problem import Problem

# The logarithm of the damping rises by this minus the cosine of two consecutive steps.
_MIN_COSINE = 0.1
# The feedback estimates the changes of absent workers for each column alone. Its errors grow with
# rho, and would be amplified along collinear columns without this ridge.
_ABSENCE_RIDGE = 0.005
_MIN_SCALE, _MAX_SCALE = 1e-37, 1e37


class _Columns(NamedTuple):
    """The frequent features, then the dense block. rho is the first term of rho_j.

    slopes is the negated gradient of the objective, and of its smooth part for a weight of 0.
    """

    features: Indices
    scales: Singles
    weights: Floats
    slopes: Floats
    l1: Floats
    l2: Floats
    rho: Floats


class NewtonSolver:
    """A leader's memory of one plan. It suits any of its rounds, and a new leader starts afresh.

    A step that reverses the last one has overshot, which raises the damping. That happens with
    hinge loss, whose curvature grows as rows settle on the margin.
    """

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self._hessian: Hessian | None = None
        self._last_direction: Floats | None = None
        self._damping_factor = 1.0

    def is_active(self, safeguard: Safeguard) -> bool:
        """Tell whether the SOLVE step after safeguard has a Newton step.

        The proof of the fallback covers only the anchor step.
        """
        delay = Tuning(self._problem, safeguard).newton_delay
        if self._problem.is_large:  # Beside its passes the sample is cheap.
            delay = min(1, delay)
        is_accelerated = self._problem.method == "anchored" and safeguard.step_fraction == 1
        return is_accelerated and safeguard.step_count >= delay

    def plan_sample(self, safeguard: Safeguard) -> float:
        """Return StepParameters.sample_fraction of that step."""
        is_needed = self._hessian is None and self.is_active(safeguard)
        return choose_sample_fraction(self._problem) * is_needed

    def compute_shift(
        self,
        safeguard: Safeguard,
        step: ShardStep,
        reports: Sequence[WorkerReport],
        frequent_columns: Sequence[FrequentColumns],
        block: DenseBlock,
        updated: DenseState,
    ) -> WeightShift | None:
        """safeguard includes the step, and updated is the result of block.add_reports."""
        columns = _merge_columns(step, frequent_columns, block, updated)
        tuning = Tuning(self._problem, safeguard)
        if samples := [report.row_sample for report in reports if report.row_sample]:
            self._hessian = estimate_hessian(self._problem, samples, columns.scales)
        # Without error feedback, v has the uncancelled slopes of absent workers.
        is_biased = step.absent_fraction > 0 and step.pending is None
        if self._hessian is None or is_biased or safeguard.step_fraction < 1:
            return None
        damping = tuning.newton_damping * self._damping_factor / safeguard.acceleration
        ridge = self._hessian.errors + columns.l2 / damping + tuning.newton_ridge * columns.rho
        assert step.proximal is not None
        uncertainty = _ABSENCE_RIDGE * step.absent_fraction * step.proximal.hessian_fraction
        ridge += uncertainty * self._hessian.matrix.diagonal()
        free = np.flatnonzero((columns.weights != 0) | (columns.l1 == 0))
        matrix = self._hessian.matrix.take(free, axis=0).take(free, axis=1)
        matrix[np.diag_indices(len(free))] += ridge[free]
        weights, slopes = columns.weights.copy(), columns.slopes[free] / damping
        weights[free] = minimize_in_orthant(matrix, slopes, weights[free], columns.l1[free] > 0)
        if not np.isfinite(weights).all():
            return None
        self._adapt_damping(self._hessian.matrix, weights - columns.weights)
        moved, dense = free[free < len(columns.features)], weights[len(columns.features) :]
        features = columns.features[moved]
        return WeightShift(features.tobytes(), weights[moved].tobytes(), dense.tobytes())

    def _adapt_damping(self, matrix: Floats, change: Floats) -> None:
        product = matrix @ change
        if not 0 < (square := change @ product) < math.inf:
            return
        if self._last_direction is not None:
            cosine = np.clip(self._last_direction @ product / math.sqrt(square), -1, 1)
            self._damping_factor = max(1.0, self._damping_factor * math.exp(_MIN_COSINE - cosine))
        self._last_direction = change / math.sqrt(square)


def _merge_columns(
    step: ShardStep, shards: Sequence[FrequentColumns], block: DenseBlock, updated: DenseState
) -> _Columns:
    problem, proximal = block.problem, step.proximal
    assert proximal is not None
    features = [decode_features(item.features) for item in shards]
    scales = merge_rows(features, [np.frombuffer(item.scales, np.float32) for item in shards], 2)
    weights, aggregate = merge_rows(features, [np.frombuffer(item.values) for item in shards], 2)
    count, dense_sums = len(weights), decode_sums(problem, updated)
    square_sums, _ = dense_sums.compute_square_sums()
    dense_scales = np.clip([square_sums, square_sums / problem.weight_sum], _MIN_SCALE, _MAX_SCALE)
    scales = np.hstack([scales, dense_scales.astype(np.float32)])
    l1, rho = _compute_terms(proximal._replace(hessian_fraction=0.0), scales)
    l1[count:], l2 = block.l1, np.append(np.full(count, proximal.l2), block.l2)
    weights = np.append(weights, block.solve_block(updated, step)[0])
    slopes = np.append(aggregate, dense_sums.compute_dual_aggregate()) - l2 * weights
    if step.pending is not None:
        slopes -= np.append(decode_singles(step.pending.sparse), decode_vector(step.pending.dense))
    # A held anchor keeps its slack, so the step omits that part of the penalty.
    signs = np.sign(weights)
    slopes -= signs * (l1 - step.rule.hold_fraction * (l1 - signs * slopes).clip(0, l1))
    return _Columns(np.sort(np.concatenate(features)), scales, weights, slopes, l1, l2, rho)


@compile_kernel()
def _compute_terms(proximal: ProximalParameters, scales: Singles) -> Floats:
    """Return the rows l1_j and rho_j."""
    terms = np.empty((2, scales.shape[1]))
    for index in range(scales.shape[1]):
        column = compute_column(proximal, scales[0, index], scales[1, index])
        terms[0, index], terms[1, index] = column.l1, column.rho
    return terms
