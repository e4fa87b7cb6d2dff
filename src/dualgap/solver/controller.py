"""The leader's choices for each step: proximal weights, momentum and quantization.

No choice made here can make a certificate false; a bad one only costs rounds.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.errors import NotCertifiedError
from dualgap.solver.arrays import Floats
from dualgap.solver.certificate import choose_dual_repair, choose_intercept_repair, estimate_gap
from dualgap.solver.evaluation import ROW_RESIDUAL
from dualgap.solver.fixed_point import floor_to_power_of_two
from dualgap.solver.parameters import (
    Metric,
    ShardReduction,
    ShardStep,
    ShardSummary,
    StepParameters,
    WorkerReport,
)
from dualgap.solver.problem import Problem

_TAU = 6.0
_FLOORS = {"logistic": 3.0, "hinge": 30.0, "squared": 3.0}
_MOMENTA = {"logistic": 0.8, "hinge": 0.5, "squared": 0.8}
_MIN_CAP_FACTOR = 0.6
_QUANTUM_SHARE = 0.1
_MAX_ROUNDING_SHARE = 0.05
_MODEL_RESOLUTION = 0.03
_STARTING_DUAL_BITS = 10


class ControllerState(msgspec.Struct, frozen=True):
    """gap is the smallest estimate so far, and quantum the dual step grid in units of alpha.

    row_norm is the mean of |x_i|^2. cap, quantum and row_norm are set when the sweep completes.
    """

    gap: float
    cap: float = 0.0
    quantum: float = 0.0
    row_norm: float = 0.0


def create_controller(problem: Problem, previous: ControllerState | None) -> ControllerState:
    if previous is None:
        return ControllerState(gap=0.1 * problem.constant_loss)
    return ControllerState(gap=0.01 * problem.constant_loss, cap=previous.cap)


def plan_step(
    problem: Problem,
    controller: ControllerState,
    summaries: Sequence[ShardSummary],
    worker_count: int,
) -> StepParameters:
    """Return the parameters of the step whose base has summaries (empty before any commit)."""
    if not summaries or not summaries[0].is_model:
        dual_size = math.sqrt(problem.constant_loss * problem.curvature) * _get_mean_weight(problem)
        return StepParameters(
            is_sweep=True,
            reads_model=problem.previous_dual_unit is not None,
            quantum=_convert_quantum(problem, dual_size / 2**_STARTING_DUAL_BITS),
        )
    safety_factor = float(max(worker_count, 1)) if problem.method == "cocoa+" else 1.0
    return StepParameters(
        is_sweep=False,
        reads_model=True,
        quantum=_convert_quantum(problem, controller.quantum / safety_factor),
        safety_factor=safety_factor,
        repair=choose_dual_repair(problem, summaries),
    )


def decide_step(
    problem: Problem,
    controller: ControllerState,
    parameters: StepParameters,
    summaries: Sequence[ShardSummary],
    reports: Sequence[WorkerReport],
    reductions: Sequence[ShardReduction],
    base_sums: Floats,
    evaluated_row_count: int,
    is_sweep_complete: bool,
) -> tuple[ControllerState, ShardStep]:
    """Return the next state and the step for every shard. Sequences are in shard order."""
    if parameters.is_sweep:
        if not is_sweep_complete:
            return controller, ShardStep(metric=None)
        controller = _start_solving(problem, controller, reductions)
    else:
        _require_finite_values(summaries, base_sums)
        if evaluated_row_count:
            gap = estimate_gap(problem, summaries, base_sums, evaluated_row_count)
            evaluated_weight = evaluated_row_count * _get_mean_weight(problem)
            row_residual = float(base_sums[ROW_RESIDUAL]) / evaluated_weight
            controller = _adapt_cap(problem, controller, reports, gap, row_residual)
        controller = _adapt_quantum(problem, controller, reports)
    return controller, ShardStep(
        metric=_create_metric(problem, controller),
        momentum=_MOMENTA[problem.objective.loss] if problem.method == "anchored" else 0.0,
        repair=choose_intercept_repair(problem, *reductions[0].intercept_sums),
    )


def _require_finite_values(summaries: Sequence[ShardSummary], base_sums: Floats) -> None:
    penalty = sum(summary.penalty for summary in summaries)
    if not (math.isfinite(penalty) and np.isfinite(base_sums).all()):
        raise NotCertifiedError(
            f"the objective is not finite (penalty={penalty}, row sums={base_sums.tolist()}); "
            "rescale the features or the labels"
        )


def _get_mean_weight(problem: Problem) -> float:
    return problem.weight_sum / problem.row_count


def _get_min_cap(problem: Problem) -> float:
    return max(problem.l2, 0.1 * _get_mean_weight(problem))


def _start_solving(
    problem: Problem, controller: ControllerState, reductions: Sequence[ShardReduction]
) -> ControllerState:
    cap = _TAU * problem.curvature * max(reduction.max_square_sum for reduction in reductions)
    if controller.cap:
        cap = min(cap, 10 * controller.cap)
    square_sum = math.fsum(reduction.total_square_sum for reduction in reductions)
    controller = replace(
        controller,
        cap=max(cap, _get_min_cap(problem)),
        row_norm=max(square_sum / problem.weight_sum, 1e-100),
    )
    return replace(controller, quantum=_compute_max_quantum(problem, controller))


def _adapt_cap(
    problem: Problem,
    controller: ControllerState,
    reports: Sequence[WorkerReport],
    gap: float,
    row_residual: float,
) -> ControllerState:
    """Lower cap while the features' part of the gap exceeds the rows' part."""
    min_gap = 1e-16 * problem.constant_loss
    balance = max(row_residual, min_gap) / max(gap - row_residual, min_gap)
    pass_fraction = sum(report.processed_row_count for report in reports) / problem.row_count
    factor = min(1.0, max(_MIN_CAP_FACTOR, balance**0.25)) ** pass_fraction**4
    return replace(
        controller,
        cap=max(_get_min_cap(problem), controller.cap * factor),
        gap=min(controller.gap, max(gap, min_gap)),
    )


def _adapt_quantum(
    problem: Problem, controller: ControllerState, reports: Sequence[WorkerReport]
) -> ControllerState:
    """Refine the quantum with the gap, and whenever rounding accounts for too much of the gap."""
    quantum = controller.quantum
    residual = sum(report.rounding_residual for report in reports) / problem.weight_sum
    if residual > _MAX_ROUNDING_SHARE * controller.gap:
        quantum *= max(1 / 16, min(0.5, math.sqrt(_MAX_ROUNDING_SHARE * controller.gap / residual)))
    return replace(controller, quantum=min(quantum, _compute_max_quantum(problem, controller)))


def _compute_l1_tolerance(problem: Problem, gap: float) -> float:
    """Return the error in v_j that costs about gap when the duals are scaled to |v_j| <= l1."""
    return problem.l1 * gap / problem.constant_loss


def _compute_max_quantum(problem: Problem, controller: ControllerState) -> float:
    """Bound the cost of rounding noise both in the rows' dual terms and in g*(v)."""
    budget = _QUANTUM_SHARE * controller.gap * _get_mean_weight(problem)
    row_limit = math.sqrt(budget * _get_mean_weight(problem) * problem.curvature)
    tolerance = max(math.sqrt(budget * problem.l2), _compute_l1_tolerance(problem, controller.gap))
    return min(row_limit, tolerance / math.sqrt(controller.row_norm))


def _convert_quantum(problem: Problem, quantum: float) -> int:
    return int(floor_to_power_of_two(min(max(quantum / problem.dual_unit, 1.0), 2.0**50)))


def _create_metric(problem: Problem, controller: ControllerState) -> Metric:
    if problem.method == "cocoa+":
        # |w|_1 <= constant_loss / l1, so this l2 moves the optimum by less than the target gap.
        l2 = problem.l2 or (
            problem.target_gap * (problem.l1 / problem.constant_loss) ** 2 / problem.weight_sum
        )
        return Metric(l1=problem.l1, l2=l2, min_intercept_rho=l2)
    resolution = _MODEL_RESOLUTION * math.sqrt(
        controller.gap * problem.weight_sum / (problem.feature_count + 1)
    )
    return Metric(
        l1=problem.l1,
        l2=problem.l2,
        curvature=problem.curvature,
        tau=_TAU,
        cap=controller.cap,
        floor=_FLOORS[problem.objective.loss] * math.sqrt(_get_min_cap(problem)),
        min_intercept_rho=0.0,
        primal_resolution=resolution,
        dual_resolution=max(
            resolution * math.sqrt(problem.l2),
            _MODEL_RESOLUTION * _compute_l1_tolerance(problem, controller.gap),
        ),
    )
