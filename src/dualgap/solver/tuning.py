"""The constants of the controller, by loss. journal/controller.md records how they were chosen.

All are dimensionless, and none can make a certificate false.
"""

import math
from typing import NamedTuple

from dualgap.data.objective import Loss


class Tuning(NamedTuple):
    # The reference rho_scale, relative to the scale at which rho_j is about H_j.
    initial_rho: float
    # A warm start's first rho_scale, relative to that reference.
    warm_rho: float
    # See get_scale_offset_share and limit_warm_rho_change.
    warm_scale_offset_share: float
    max_warm_finishing_change: float
    # See Metric.
    rho_exponent: float
    magnitude_exponent: float
    intercept_factor: float
    # See Problem. A smaller share slows the workers' dual sums, as a small intercept_factor does.
    min_variance_share: float
    # See AnchorRule.
    initial_damping: float
    base_momentum: float
    streak_momentum: float
    streak_length: float
    streak_friction: float
    rare_attraction: float
    growth_momentum: float
    intercept_momentum: float
    # See compute_local_momentum.
    linear_friction: float
    root_friction: float
    # After t + 1 steps, a momentum has the share t / (t + delay) of its full value.
    anchor_delay: float
    local_delay: float
    # See choose_feedback.
    max_feedback: float
    feedback_ratio: float
    feedback_damping: float
    # See StepParameters.
    curvature_factor: float
    # The offset of safety_factors.py is min_scale_offset + scale_offset_factor * (1 / p - 1),
    # because the duals that change take unequal steps. 0 and 0 keep S_j / S_kj.
    min_scale_offset: float
    scale_offset_factor: float
    # The ratio of dual to primal movement at which rho_scale does not change.
    movement_ratio: float
    # The weight of the movement of the workers' column sums, relative to that of their rows.
    column_weight: float
    # The weight of log(row residual / feature residual), relative to log(movement ratio).
    residual_weight: float
    # Once the row residual is below finish_share * target_gap, finish_bias lowers rho_scale.
    finish_share: float
    finish_bias: float
    # The change of log(rho_scale) per unit of imbalance, and its limits.
    gain: float
    max_decrease: float
    max_increase: float
    # The shares of the target gap that the L1 margin and the held slack (see AnchorRule) cost.
    margin_share: float
    slack_share: float
    # The squared quantum, the gap that it leaves, and the model's grid, relative to the error.
    quantum_share: float
    rounding_share: float
    model_resolution: float
    # A cold start's first rho_scale relative to the reference, and its first hessian_share.
    cold_rho: float = 1.0
    cold_hessian_share: float = 0.0
    # See AnchorRule.
    restart_momentum: float = 0.0
    common_momentum: float = 0.0
    common_ratio: float = 0.0


TUNINGS: dict[Loss, Tuning] = {
    "logistic": Tuning(
        initial_rho=330.0,
        warm_rho=0.15,
        warm_scale_offset_share=1.0,
        max_warm_finishing_change=-0.35,
        rho_exponent=0.53,
        magnitude_exponent=0.28,
        intercept_factor=0.045,
        min_variance_share=0.01,
        initial_damping=20.0,
        base_momentum=0.38,
        streak_momentum=0.4,
        streak_length=13.0,
        streak_friction=0.0,
        rare_attraction=0.0,
        growth_momentum=0.05,
        intercept_momentum=0.95,
        linear_friction=0.37,
        root_friction=0.17,
        anchor_delay=1.0,
        local_delay=1.0,
        max_feedback=0.2,
        feedback_ratio=5.0,
        feedback_damping=1.2,
        curvature_factor=0.66,
        min_scale_offset=1.0,
        scale_offset_factor=2.0,
        movement_ratio=1.7,
        column_weight=0.15,
        residual_weight=0.46,
        finish_share=0.6,
        finish_bias=1.6,
        gain=0.2,
        max_decrease=0.7,
        max_increase=0.05,
        margin_share=0.4,
        slack_share=0.4,
        quantum_share=0.03,
        rounding_share=0.005,
        model_resolution=0.03,
    ),
    "squared": Tuning(
        initial_rho=150.0,
        warm_rho=0.1,
        warm_scale_offset_share=1.0,
        max_warm_finishing_change=math.inf,
        rho_exponent=0.4,
        magnitude_exponent=0.6,
        intercept_factor=0.049,
        min_variance_share=1.0,
        initial_damping=23.0,
        base_momentum=0.3,
        streak_momentum=0.65,
        streak_length=10.0,
        streak_friction=0.0,
        rare_attraction=0.0,
        growth_momentum=0.02,
        intercept_momentum=0.91,
        linear_friction=0.3,
        root_friction=0.3,
        anchor_delay=1.0,
        local_delay=1.0,
        max_feedback=0.2,
        feedback_ratio=5.0,
        feedback_damping=1.2,
        curvature_factor=0.72,
        min_scale_offset=0.0,
        scale_offset_factor=0.0,
        movement_ratio=0.6,
        column_weight=0.044,
        residual_weight=0.29,
        finish_share=0.21,
        finish_bias=1.4,
        gain=0.14,
        max_decrease=0.46,
        max_increase=0.049,
        margin_share=0.3,
        slack_share=0.6,
        quantum_share=0.03,
        rounding_share=0.005,
        model_resolution=0.1,
    ),
    "hinge": Tuning(
        initial_rho=30.0,
        # rho does not fall as a hinge job converges, and a smaller one is unstable.
        warm_rho=1.0,
        warm_scale_offset_share=0.5,
        max_warm_finishing_change=math.inf,
        rho_exponent=0.49,
        magnitude_exponent=0.5,
        intercept_factor=0.08,
        min_variance_share=1.0,
        initial_damping=100.0,
        base_momentum=0.33,
        streak_momentum=0.55,
        streak_length=35.0,
        streak_friction=7.0,
        rare_attraction=0.43,
        growth_momentum=0.0,
        intercept_momentum=0.98,
        linear_friction=3.6,
        root_friction=0.3,
        anchor_delay=1.0,
        local_delay=1.0,
        max_feedback=0.2,
        feedback_ratio=5.0,
        feedback_damping=1.2,
        curvature_factor=0.8,
        min_scale_offset=0.0,
        scale_offset_factor=1.5,
        movement_ratio=3.7,
        column_weight=0.07,
        residual_weight=0.38,
        finish_share=0.6,
        finish_bias=0.0,
        gain=0.14,
        max_decrease=1.0,
        max_increase=0.15,
        margin_share=0.4,
        slack_share=0.4,
        quantum_share=0.03,
        rounding_share=0.01,
        model_resolution=0.1,
    ),
}

# L1 moves weight between collinear features at a constant rate, until a weight reaches 0. Frequent
# features need more momentum for that drift. Without L1, the same momentum only adds noise to v.
L1_LOGISTIC_TUNING = {
    "streak_momentum": 0.52,
    "streak_length": 7.0,
    "streak_friction": 1.5,
    "curvature_factor": 0.6,
}

# Well-mixed workers (see mixing.py) tolerate more momentum. Only their frequent features need a
# large first rho_j. The others start near their final rho_j, and converge at the same time.
_MIXED_LOGISTIC_TUNING = {
    "cold_rho": 0.19,
    "cold_hessian_share": 0.5,
    "initial_damping": 3.0,
    "restart_momentum": 0.01,
    "common_momentum": 0.94,
    "intercept_factor": 0.035,
    "linear_friction": 0.25,
    "min_scale_offset": 1.5,
}
MIXED_L2_LOGISTIC_TUNING = _MIXED_LOGISTIC_TUNING | {
    "common_ratio": 25.0,
    "base_momentum": 0.42,
    "streak_momentum": 0.2,
}
# A smaller rho_j of frequent features shortens their drift, but needs less intercept feedback.
MIXED_L1_LOGISTIC_TUNING = _MIXED_LOGISTIC_TUNING | {
    "common_ratio": 14.0,
    "rho_exponent": 0.5,
    "feedback_ratio": 2.5,
}
