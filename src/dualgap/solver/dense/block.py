"""The state of the dense block, which is part of every manifest, and its step.

Its proximal term is (w - c)' rho (w - c) / 2 with rho proportional to the columns' Gram matrix, so
their scales, means and correlations do not affect the steps. Workers see it in the coordinates T x,
with T'T = 1 / (l2 + rho), and ignore its L1 thresholds, which only overestimates the curvature.

g* needs v_j to an absolute accuracy, which rounds do not reach for large values. A REPAIR step then
adds slack_i * x_i.direction to each dual, which makes v a subgradient of the penalty at w.
If rounding the duals leaves too large an error, a last REPAIR step has an IntegerRepair instead.
"""

import functools
import math
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.solver.certificate.bounds import (
    sum_column_terms,
    summarize_columns,
)
from dualgap.solver.dense.algebra import (
    compute_factor,
    compute_whitening_transform,
    merge_factors,
    multiply_vector,
    solve_proximal_problem,
)
from dualgap.solver.dense.tolerances import MERGED_FACTOR_COUNT, compute_tolerances
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, DUAL_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import LimbTable
from dualgap.solver.method.anchor import (
    ANCHOR_ROW_COUNT,
    CENTER,
    SOLUTION,
    create_anchor,
    move_dense_anchor,
    shift_anchor,
)
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.columns import compute_local_momentum, compute_solver_l1
from dualgap.solver.parameters import (
    ColumnSummary,
    DenseParameters,
    DualRepair,
    IntegerRepair,
    ProximalParameters,
    ShardReduction,
    ShardStep,
    StepKind,
    WorkerReport,
)
from dualgap.solver.problem import Problem

# Relative to a column's norm, this makes rho definite if columns are linearly dependent.
_RIDGE, _MIN_NORM = 2.0**-36, 1e-100
# Relative to the metric, a repair omits directions in which the duals move v by less than this.
_MIN_REPAIR_RATIO = 1e-7
# An error of v_j below this fraction of its range is due to the rounding of the duals.
_MAX_ROUNDING_FRACTION = 2.0**-40
# An IntegerRepair covers the columns in which this many units of a dual exceed the tolerance of g*.
# It requires errors below that size. Its time grows with the fourth power of the column count.
_MAX_INTEGER_UNITS, _MAX_INTEGER_COLUMN_COUNT = 2.0**20, 64


class DenseState(msgspec.Struct, frozen=True):
    """Arrays with a column for each column of the block. sums has int64 limbs, the others float64.

    factor is that of the Gram matrix. subgradient is that of the penalty at weights which the last
    solution implies. change is that of v in the last step. tolerances may be empty.
    """

    sums: bytes
    factor: bytes
    weights: bytes
    anchor: bytes
    subgradient: bytes
    change: bytes
    tolerances: bytes = b""


class DenseRepair(msgspec.Struct, frozen=True):
    """cost estimates the gap that the move adds, in mean-loss units."""

    direction: bytes = b""
    cost: float = 0.0
    integer_repair: IntegerRepair | None = None


def decode_vector(content: bytes) -> Floats:
    """Return a writable copy, so that each kernel has one specialization."""
    return np.frombuffer(content).copy()


def decode_matrix(content: bytes) -> Floats:
    size = math.isqrt(len(content) // 8)
    return decode_vector(content).reshape(size, size)


def create_dense_sums(problem: Problem, limbs: Integers) -> ColumnSums:
    indices = np.arange(problem.dense_count, dtype=np.uint32)
    value_scales, fraction_scales = np.array(problem.scales.dense).reshape(-1, 2).T
    return ColumnSums(
        problem,
        LimbTable(indices, [np.zeros(len(indices), np.int64)] * BINARY_LIMB_COUNT),
        LimbTable(indices, list(limbs)),
        (value_scales, fraction_scales),
        (value_scales**2, fraction_scales),
    )


def decode_sums(problem: Problem, state: DenseState) -> ColumnSums:
    limbs = np.frombuffer(state.sums, np.int64).reshape(VALUED_LIMB_COUNT, problem.dense_count)
    return create_dense_sums(problem, limbs)


def decode_changes(problem: Problem, reports: Sequence[WorkerReport]) -> Floats:
    """Return a row with each report's change of v in a SOLVE or a REPAIR step."""
    limbs = np.frombuffer(b"".join(report.dense_sums for report in reports), np.int64)
    high, low = limbs.reshape(len(reports), DUAL_LIMB_COUNT, problem.dense_count).swapaxes(0, 1)
    value_scales, fraction_scales = np.array(problem.scales.dense).reshape(-1, 2).T
    changes: Floats = (low / np.maximum(1.0, fraction_scales) + high) / value_scales
    return changes * problem.scales.dual_unit


def create_dense_state(
    problem: Problem, weights: Floats | None, previous: DenseState | None
) -> DenseState:
    """weights is None in a cold start. previous is required with keeps_sums."""
    count = problem.dense_count
    weights = _get_constant_model(problem) if weights is None else weights
    sums, factor = bytes(8 * VALUED_LIMB_COUNT * count), bytes(8 * count * count)
    if previous is not None and problem.keeps_sums:
        sums, factor = previous.sums, previous.factor
    zeros = bytes(8 * count)
    return DenseState(
        sums, factor, weights.tobytes(), create_anchor(weights).tobytes(), zeros, zeros
    )


def _get_constant_model(problem: Problem) -> Floats:
    weights = np.zeros(problem.dense_count)
    weights[: problem.objective.fit_intercept] = problem.constant_margin
    return weights


class DenseBlock:
    """A decoded state, with the metric of proximal."""

    def __init__(self, problem: Problem, state: DenseState, proximal: ProximalParameters) -> None:
        self.problem, self.state, self.proximal = problem, state, proximal
        count, self.intercept_count = problem.dense_count, int(problem.objective.fit_intercept)
        self.sums = decode_sums(problem, state)
        self.weights = decode_vector(state.weights)
        self.anchor = decode_vector(state.anchor).reshape(ANCHOR_ROW_COUNT, count)
        self._root = math.sqrt(proximal.curvature) * decode_matrix(state.factor)
        is_penalized = np.arange(count) >= self.intercept_count
        self._hessians = sum((row * row for row in self._root), np.zeros(count))
        self.l1 = is_penalized * np.array(
            [compute_solver_l1(proximal, item) for item in self._hessians]
        )
        self.l2 = is_penalized * proximal.l2
        diagonal = self.l2 + ~is_penalized * proximal.intercept_rho + _RIDGE**2 * self._hessians
        self._rho_root = math.sqrt(proximal.dense_fraction) * self._root
        self._factor = compute_factor(self._rho_root, np.diag(np.sqrt(diagonal) + _MIN_NORM))
        self._solutions: dict[bytes, tuple[Floats, Floats]] = {}

    def create_parameters(self) -> DenseParameters:
        transform = compute_whitening_transform(self._factor)
        momentum = compute_local_momentum(self.proximal, self.proximal.dense_fraction)
        drift = self._compute_drift() + momentum * transform @ decode_vector(self.state.change)
        return DenseParameters(self.state.weights, transform.tobytes(), drift.tobytes(), momentum)

    def add_reports(self, reports: Sequence[WorkerReport], kind: StepKind) -> DenseState:
        """Return the state with the next sums and factor, which apply_step completes."""
        limbs, state = np.array(self.sums.valued.limbs), self.state
        for report in reports:
            change = np.frombuffer(report.dense_sums, np.int64)
            limbs.ravel()[: len(change)] += change
        if kind == StepKind.STATISTICS:
            contents = [state.factor, *(report.dense_matrix for report in reports)]
            factor = merge_factors(map(decode_matrix, contents))
            # Retired rows stay in the factor until a pass resets it. Scale it to the new weight.
            if self.intercept_count and factor[0, 0]:
                square_sums, _ = create_dense_sums(self.problem, limbs).compute_square_sums()
                factor *= math.sqrt(square_sums[0]) / abs(factor[0, 0])
            state = replace(state, factor=factor.tobytes())
        return replace(state, sums=limbs.tobytes())

    def solve_block(self, updated: DenseState, step: ShardStep) -> tuple[Floats, Floats]:
        """Return z for the sums of updated, and its subgradient. See anchor.solve_columns."""
        dual_aggregate = decode_sums(self.problem, updated).compute_dual_aggregate()
        if step.pending is not None:
            dual_aggregate -= decode_vector(step.pending.dense)
        elif step.absent_fraction:
            residual = multiply_vector(self._factor.T.copy(), self._compute_drift())
            dual_aggregate -= step.absent_fraction * residual
        return self._solve_problem(dual_aggregate)

    def reduce_updates(self, updated: DenseState, step: ShardStep) -> ShardReduction:
        solution, _ = self.solve_block(updated, step)
        change = self._rho_root @ (solution - self.anchor[SOLUTION])
        return ShardReduction(
            margin_norm=float(np.sqrt(self._hessians) @ (abs(solution) * (self.l1 > 0))),
            movement=float(change @ change),
        )

    def apply_step(self, updated: DenseState, step: ShardStep) -> DenseState:
        """updated is the result of add_reports."""
        weights, anchor = self.weights.copy(), self.anchor
        subgradient = decode_vector(self.state.subgradient)
        change = (
            decode_sums(self.problem, updated).compute_dual_aggregate()
            - self.sums.compute_dual_aggregate()
        )
        if step.kind == StepKind.STATISTICS:
            weights = _get_constant_model(self.problem) if step.resets_weights else weights
            anchor, change = create_anchor(weights), np.zeros_like(change)
            subgradient = self.l2 * weights + self.l1 * np.sign(weights)
        elif step.kind == StepKind.SOLVE:
            weights, subgradient = self.solve_block(updated, step)
            anchor = move_dense_anchor(step.rule, anchor, weights)
            if step.shift is not None:
                slopes = subgradient - self.l2 * weights
                weights = decode_vector(step.shift.dense)
                shift_anchor(anchor, np.arange(len(weights)), weights.copy())
                slopes = np.where(weights != 0, self.l1 * np.sign(weights), slopes)
                subgradient = slopes + self.l2 * weights
        weights[: self.intercept_count] += step.intercept_change
        arrays = weights, anchor, subgradient, change
        state = DenseState(updated.sums, updated.factor, *(item.tobytes() for item in arrays))
        return replace(state, tolerances=updated.tolerances)

    def find_repair(self, updated: DenseState, factor: Floats | None) -> DenseRepair:
        """factor is the slack-weighted one of the duals of updated.

        Without factor there is no direction, and the metric gives the cost.
        """
        dual_aggregate = decode_sums(self.problem, updated).compute_dual_aggregate()
        transform = compute_whitening_transform(self._factor)
        fraction = self.proximal.dense_fraction or 1.0
        error = transform @ (decode_vector(updated.subgradient) - dual_aggregate)
        step, direction = fraction * error, b""
        if factor is not None:
            _, roots, vectors = np.linalg.svd(factor @ transform.T)
            inverses = np.where(fraction * roots**2 > _MIN_REPAIR_RATIO, roots, np.inf) ** -2
            step = (inverses * (vectors @ error)) @ vectors
            direction = (transform.T @ step).tobytes()
        return DenseRepair(direction, float(error @ step) / (2 * self.problem.weight_sum))

    def find_integer_repair(self, updated: DenseState, block_key: int) -> IntegerRepair | None:
        """Return None unless the error of v can be due to the rounding of the duals."""
        problem = self.problem
        errors = (
            decode_vector(updated.subgradient)
            - decode_sums(problem, updated).compute_dual_aggregate()
        )
        value_scales = np.array([scales[0] for scales in problem.scales.dense])
        limits = _MAX_INTEGER_UNITS * problem.scales.dual_unit / value_scales
        tolerance = problem.l1 / 2 + math.sqrt(problem.l2 * problem.target_gap * problem.weight_sum)
        largest = np.argsort(-limits, kind="stable")[:_MAX_INTEGER_COLUMN_COUNT]
        columns = sorted({*range(self.intercept_count), *largest[limits[largest] > tolerance]})
        if len(columns) == self.intercept_count or (abs(errors) > limits)[columns].any():
            return None
        return IntegerRepair(block_key, tuple(map(int, columns)), tuple(errors[columns].tolist()))

    def _compute_drift(self) -> Floats:
        target, _ = self._solve_problem(self.sums.compute_dual_aggregate())
        return multiply_vector(self._factor, target - self.weights)

    def _solve_problem(self, dual_aggregate: Floats) -> tuple[Floats, Floats]:
        center, key = self.anchor[CENTER], dual_aggregate.tobytes()
        if key not in self._solutions:
            self._solutions[key] = solve_proximal_problem(
                self._factor, dual_aggregate - self.l2 * center, center, self.l1
            )
        weights, subgradient = self._solutions[key]
        return weights.copy(), subgradient + self.l2 * weights


def set_tolerances(
    problem: Problem, state: DenseState, reports: Sequence[WorkerReport]
) -> DenseState:
    """The reports have the factors of all rows, with only the row weights.

    A subset could prove other tolerances, but an audit would not know that subset.
    """
    if problem.solution_norms is None:
        return state
    factor = merge_factors(decode_matrix(report.dense_matrix) for report in reports)
    row_count = problem.row_count + MERGED_FACTOR_COUNT * len(reports) * len(factor)
    tolerances = compute_tolerances(problem, factor, row_count)
    return replace(state, tolerances=tolerances.tobytes())


def choose_dense_repair(problem: Problem, state: DenseState) -> DualRepair:
    """Return the first repair step of certificate/bounds.py.

    Without an intercept it cancels the largest error of a v_j, if that is only from rounding: with
    values such as timestamps, one unit of a dual changes v_j by more than g* tolerates.
    """
    if not problem.dense_count:
        return DualRepair()
    sums = decode_sums(problem, state)
    if problem.objective.fit_intercept:
        high_limbs = sums.valued.limbs[0:6:2]
        return problem.loss.choose_intercept_repair(*(float(limb[0]) for limb in high_limbs))
    channels = np.array(
        [sums.repair_dual_aggregate(DualRepair(*row))[0] for row in np.diag([1, 1, -1.0])]
    )
    channels[0] -= decode_vector(state.subgradient)
    column = channels[:, abs(channels[0]).argmax()]
    dual_sum, upper_sum, lower_sum = (column * np.sign(column[1])).tolist()
    limit_sum = problem.loss.bound_repairable_sum(upper_sum, lower_sum)
    if abs(dual_sum) >= _MAX_ROUNDING_FRACTION * limit_sum:
        return DualRepair()
    return problem.loss.choose_intercept_repair(dual_sum, upper_sum, lower_sum)


@functools.lru_cache(2)
def summarize_block(problem: Problem, state: DenseState) -> tuple[ColumnSummary, ColumnSummary]:
    """Return the block's summary, and the one that it would have after a REPAIR step."""
    weights, intercept_count = decode_vector(state.weights), int(problem.objective.fit_intercept)
    repair, zeros = choose_dense_repair(problem, state), np.zeros(len(weights))
    arrays = decode_vector(state.subgradient), zeros, zeros, weights
    sums = decode_sums(problem, state)
    return (
        summarize_columns(sums, repair, weights, intercept_count, state.tolerances),
        ColumnSummary(*sum_column_terms(problem.l1, problem.l2, intercept_count, *arrays)),
    )
