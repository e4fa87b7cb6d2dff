"""Fixed schedules for the first steps of a logistic job with one pass per round.

The opening is for few, well-mixed workers. A small rho moves the weights far but leaves the
workers' duals in disagreement, and a rho near H_j does the opposite. The opening alternates between
them, like the shifts of the Peaceman-Rachford method. Every step restarts the anchor as a job's
first step does (see create_anchor), which lets rho change by orders of magnitude.
journal/opening.md records how it was chosen.

Other warm starts have a schedule too, because they end before the controller's signals could act.
Their error is in the new rows, which the workers own in unequal numbers. The second step has a
large rho, which resolves the workers' disagreement, and the third a small one, which removes the
feature residual.

A warm start's intercept is near its optimum. It first gets a large rho, which lets the workers'
dual sums agree. In the later steps, that rho would leave a large v_0.
"""

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from dualgap.solver.parameters import WorkerReport

if TYPE_CHECKING:  # Imports of files read the limits below, and must not load Numba.
    from dualgap.solver.problem import Problem

# Beyond these limits the workers' rows differ too much, and the adaptive controller is faster.
MAX_OPENING_WORKER_COUNT = 32
MIN_OPENING_BLOCKS_PER_WORKER = 120
MAX_REPETITION_COUNT = 3


class ScheduledStep(NamedTuple):
    """rho_ratio is relative to the reference rho_scale of Tuning.

    See Metric and StepParameters. The controller chooses a factor that is None.
    A step of the opening typically multiplies the row residual by residual_factor.
    It is repeated while a worker has skipped more than max_skipped_passes beyond those repetitions,
    because the later steps have too small a rho to reconcile that worker's duals.
    A pass_count of 2 replaces a round whose only purpose would be a more accurate local solution.
    """

    rho_ratio: float
    hessian_share: float
    curvature_factor: float | None = None
    residual_factor: float = 0.3
    max_skipped_passes: float = math.inf
    pass_count: int = 1
    intercept_factor: float | None = None


OPENING_STEPS = (
    ScheduledStep(0.031, 0.039, 0.53),
    ScheduledStep(0.019, 2.1, 0.71),
    ScheduledStep(0.056, 3.6, 0.96, max_skipped_passes=1.4),
    ScheduledStep(0.0032, 0.0094, 0.53, residual_factor=2.3),
    ScheduledStep(0.0045, 0.00036, 0.53),
    ScheduledStep(0.01, 0.0, 0.6, residual_factor=0.7),
    ScheduledStep(0.01, 0.0, 0.6, residual_factor=0.7),
)
_WARM_OPENING_STEPS = (
    ScheduledStep(0.004, 0.001, 0.8, residual_factor=0.1, pass_count=2, intercept_factor=0.6),
    ScheduledStep(0.003, 0.001, 0.65),
    ScheduledStep(0.006, 0.0, 0.7),
)
_WARM_STEPS = (
    ScheduledStep(0.045, 0.006, intercept_factor=0.6),
    ScheduledStep(0.07, 0.02, intercept_factor=0.6),
    ScheduledStep(0.027, 0.0, 0.58),
    ScheduledStep(0.05, 0.002, 0.58),
)


def get_scheduled_step(
    problem: "Problem", is_opening: bool, step_count: int
) -> ScheduledStep | None:
    """Return the step after step_count solve steps, or None if it is not scheduled."""
    steps: Sequence[ScheduledStep] = OPENING_STEPS if is_opening else ()
    if problem.is_warm and _has_schedules(problem):
        steps = _WARM_OPENING_STEPS if is_opening else _WARM_STEPS
        if not problem.l2:
            steps = steps[:-1]  # Feasible duals take longer than the rows, and need a small rho.
    return steps[step_count] if step_count < len(steps) else None


def should_repeat_step(
    step: ScheduledStep, repetition_count: int, reports: Sequence[WorkerReport]
) -> bool:
    limit = step.max_skipped_passes + repetition_count
    is_behind = any(report.skipped_pass_count > limit for report in reports)
    return is_behind and repetition_count < MAX_REPETITION_COUNT


def estimate_worker_count(problem: "Problem", reports: Sequence[WorkerReport]) -> int:
    """reports are those of the step that completes the sweep, which may have only stragglers."""
    row_count = max(1, sum(report.row_count for report in reports))
    return round(len(reports) * problem.row_count / row_count)


def is_opening_suitable(problem: "Problem", block_count: int, worker_count: int) -> bool:
    return (
        _has_schedules(problem)
        and not (problem.is_constrained or problem.large_columns)
        and worker_count <= MAX_OPENING_WORKER_COUNT
        and block_count >= MIN_OPENING_BLOCKS_PER_WORKER * worker_count
    )


def _has_schedules(problem: "Problem") -> bool:
    return problem.method == "anchored" and problem.objective.loss == "logistic"
