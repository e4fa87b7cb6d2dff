"""How the steps of a warm start differ from cold ones, apart from the schedule of opening.py."""

from dualgap.solver.controller_state import ControllerState
from dualgap.solver.opening import ScheduledStep
from dualgap.solver.parameters import AnchorRule, Metric
from dualgap.solver.problem import Problem
from dualgap.solver.scaling import get_tuning

# The first step changes few duals besides the new ones; see safety_factors.py.
_FIRST_SCALE_OFFSET = 9.0
# Rows whose entries have a larger mean square contain an unscaled column.
_MAX_SCALED_MEAN_SQUARE, _UNSCALED_INTERCEPT_FACTOR = 32.0, 0.007
# The rho_ratio (see ScheduledStep) down to which limit_warm_rho_change applies.
_MIN_FINISHING_RHO_RATIO = 0.01


def has_new_rows(problem: Problem, controller: ControllerState) -> bool:
    return problem.is_warm and controller.starting_fit.new_weight_sum > 0


def get_scale_offset_share(problem: Problem, controller: ControllerState) -> float:
    """The duals of a new feature can change far more often than safety_factors.py assumes."""
    return get_tuning(problem).warm_scale_offset_share if has_new_rows(problem, controller) else 1.0


def adapt_warm_step(
    problem: Problem,
    controller: ControllerState,
    step: ScheduledStep,
    metric: Metric,
    rule: AnchorRule,
) -> tuple[Metric, AnchorRule]:
    if controller.step_count == 0:
        mean_weight = problem.weight_sum / problem.row_count
        metric = metric._replace(scale_offset=_FIRST_SCALE_OFFSET * mean_weight)
    mean_square = controller.precision.row_norm / (1 + problem.nonzero_count / problem.row_count)
    if step.intercept_factor:
        metric = metric._replace(intercept_factor=step.intercept_factor)
    elif mean_square > _MAX_SCALED_MEAN_SQUARE and not problem.large_columns:
        # Without the repair of large_columns.py, the residual of such a column dominates the gap.
        # It is rho_j times the column's step, plus its mean times v_0.
        metric = metric._replace(
            magnitude_exponent=0.0, intercept_factor=_UNSCALED_INTERCEPT_FACTOR
        )
    # The slack is small from the start, but holding it would keep these steps' overshoot.
    return metric, rule._replace(base_momentum=0.0, hold_share=0.0)


def limit_warm_rho_change(problem: Problem, controller: ControllerState, change: float) -> float:
    """Keep rho falling in an L1-only job whose rows have converged.

    A warm start holds its slack early. That stops the primal movement, which would otherwise lower
    rho, and with it the violations of l1.
    """
    is_falling = (
        problem.is_warm
        and not problem.l2
        and controller.is_finishing
        and controller.safeguard.acceleration == 1
        and controller.rho_scale > _MIN_FINISHING_RHO_RATIO * controller.initial_rho_scale
    )
    return min(change, get_tuning(problem).max_warm_finishing_change) if is_falling else change
