"""The anchor step: a proximal point step with momentum that restarts per feature.

Audits replay it, so it uses only IEEE arithmetic.
"""

from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Bytes, Codes, Floats, Integers
from dualgap.solver.model_function import compute_column_metric, compute_weight
from dualgap.solver.parameters import AnchorRule, Metric
from dualgap.solver.penalty import apply_soft_threshold

_MAX_STREAK = 255
_DRIFT_MOMENTUM = 1.3
# The change of a typical margin per step at which a drift stops accelerating.
_MAX_DRIFT_SPEED = 0.01


class Anchor(NamedTuple):
    """center is c of the model function, and solution the last step's weights without momentum.

    streaks counts the consecutive steps in which a feature's momentum did not overshoot.
    average is the running average of the solutions. It is empty unless the last step was damped.
    """

    center: Floats
    solution: Floats
    streaks: Bytes
    average: Floats


@compile_kernel()
def create_anchor(
    rule: AnchorRule,
    metric: Metric,
    codes: Codes,
    has_intercept: bool,
    shared: Floats,
    weights: Floats,
) -> tuple[Anchor, Floats]:
    """Return the anchor whose model is a damped proximal gradient step from weights.

    With center = weights, the step would be v_j / rho_j, which overshoots on frequent features.
    Also return the withheld part, rho_j * (weights_j - center_j), which the first pass adds
    gradually as its drift. That pass therefore solves the problem anchored at weights.
    """
    center, withheld = np.empty(len(weights)), np.empty(len(weights))
    for position in range(len(weights)):
        column = compute_column_metric(metric, codes[position], has_intercept and position == 0)
        start, damping = weights[position], rule.initial_damping * column.hessian
        shifted = shared[position] + (column.rho + damping) * start
        weight = apply_soft_threshold(shifted, column.l1) / (column.strength + damping)
        withheld[position] = damping * (weight - start)
        center[position] = start - (withheld[position] / column.rho if damping else 0.0)
    return Anchor(center, weights, np.zeros(len(weights), np.uint8), np.empty(0)), withheld


@compile_kernel()
def solve_anchored_problem(
    metric: Metric, codes: Codes, has_intercept: bool, shared: Floats, center: Floats
) -> Floats:
    """Return the unquantized weights for the new v and the old anchor."""
    solution = np.empty(len(shared))
    for position in range(len(shared)):
        column = compute_column_metric(metric, codes[position], has_intercept and position == 0)
        solution[position] = compute_weight(column, shared[position], center[position])
    return solution


@compile_kernel()
def measure_step(
    metric: Metric,
    codes: Codes,
    has_intercept: bool,
    anchor: Anchor,
    solution: Floats,
) -> tuple[float, float, float, float, float]:
    """Return movement, margin_norm, slack_cost, radial_slope and square_norm of ShardReduction."""
    movement = margin_norm = slack_cost = radial_slope = square_norm = 0.0
    for position in range(len(solution)):
        is_intercept = has_intercept and position == 0
        hessian, rho = compute_column_metric(metric, codes[position], is_intercept)[:2]
        movement += rho * (solution[position] - anchor.solution[position]) ** 2
        margin_norm += 0.0 if is_intercept else np.sqrt(hessian) * abs(solution[position])
        shrinkage = (anchor.center[position] - solution[position]) * solution[position]
        slack_cost += 0.0 if is_intercept else rho * max(0.0, shrinkage)
        radial_slope -= rho * shrinkage
        square_norm += rho * solution[position] ** 2
    return movement, margin_norm, slack_cost, radial_slope, square_norm


@compile_kernel()
def measure_shared_movement(
    metric: Metric, codes: Codes, has_intercept: bool, changes: Floats
) -> float:
    movement = 0.0
    for position in range(len(changes)):
        column = compute_column_metric(metric, codes[position], has_intercept and position == 0)
        movement += changes[position] ** 2 / column.strength
    return movement


@compile_kernel()
def move_anchor(
    rule: AnchorRule,
    metric: Metric,
    next_metric: Metric,
    codes: Codes,
    has_intercept: bool,
    anchor: Anchor,
    solution: Floats,
) -> Anchor:
    """Return the next anchor. solution is the result of solve_anchored_problem for metric."""
    center, streaks = np.empty(len(solution)), np.empty(len(solution), np.uint8)
    previous = anchor.average if len(anchor.average) else anchor.solution
    average = np.empty(len(solution) if rule.damping else 0)
    for position in range(len(solution)):
        weight = solution[position]
        change = weight - anchor.solution[position]
        keeps_direction = (weight - anchor.center[position]) * change > 0
        if rule.restart_momentum and not (has_intercept and position == 0):
            keeps_direction &= (anchor.center[position] - anchor.solution[position]) * change >= 0
        streak = min(np.int64(anchor.streaks[position]) + 1, _MAX_STREAK) * keeps_direction
        rho_ratio = friction = 0.0
        if rule.streak_friction or rule.common_ratio:
            column = compute_column_metric(metric, codes[position], False)
            rho_ratio = column.rho / column.hessian
            friction = rule.streak_friction * column.rho / column.hessian
        rise = rule.streak_momentum * min(1.0, streak / rule.streak_length)
        momentum = rule.base_momentum + rise / (1.0 + friction)
        momentum += rule.growth_momentum if weight * change > 0 else -rule.growth_momentum
        if has_intercept and position == 0:
            momentum = rule.intercept_momentum
        if not keeps_direction:
            momentum = rule.restart_momentum
        if rule.common_ratio:
            ratio = rule.common_ratio * rho_ratio
            momentum += (rule.common_momentum - momentum) / (1.0 + ratio * ratio)
        center[position] = weight + momentum * change
        if rule.relaxation != 1.0:
            center[position] += (rule.relaxation - 1.0) * (weight - anchor.center[position])
        streaks[position] = streak
        is_shrinking = (anchor.center[position] - weight) * weight > 0
        if rule.hold_share and is_shrinking and not (has_intercept and position == 0):
            column = compute_column_metric(metric, codes[position], False)
            slack = min(column.l1, column.rho * abs(anchor.center[position] - weight))
            next_rho = compute_column_metric(next_metric, codes[position], False).rho
            held = weight + np.copysign(slack / next_rho, weight)
            center[position] += rule.hold_share * (held - center[position])
        if rule.damping:
            average[position] = previous[position] + rule.damping * (weight - previous[position])
            share = rule.rare_attraction * friction / (1.0 + friction)
            attraction = rule.damping * (share if rule.rare_attraction else rule.attraction)
            center[position] += attraction * (average[position] - weight)
    return Anchor(center, solution, streaks, average)


def accelerate_drift(
    rule: AnchorRule, elements: Integers, scales: Floats, previous: Anchor, anchor: Anchor
) -> None:
    """Apply rule.drift_streak in place to elements of anchor, the successor of previous."""
    if rule.drift_streak:
        changes = anchor.solution[elements] - previous.solution[elements]
        is_drifting = anchor.streaks[elements] >= min(_MAX_STREAK, rule.drift_streak)
        is_drifting &= abs(changes) * scales < _MAX_DRIFT_SPEED
        elements, changes = elements[is_drifting], changes[is_drifting]
        anchor.center[elements] = anchor.solution[elements] + _DRIFT_MOMENTUM * changes


def scale_anchor(rule: AnchorRule, anchor: Anchor) -> None:
    """Apply rule.scale in place. Momentum and damping therefore ignore this part of the step."""
    if rule.scale != 1.0:
        for vector in (anchor.center, anchor.solution, anchor.average):
            vector *= rule.scale
