"""The constants of the controller, by loss. journal/controller.md records how they were chosen.

All are dimensionless, and none can make a certificate false.
"""

from typing import NamedTuple

from dualgap.data.objective import Loss


class Tuning(NamedTuple):
    # The first rho_scale, relative to the scale at which rho_j is about H_j.
    initial_rho: float = 400.0
    # A warm start's first rho_scale, relative to the last one of the previous job.
    warm_rho: float = 1.0
    # See Metric.
    rho_exponent: float = 0.6
    magnitude_exponent: float = 0.28
    intercept_factor: float = 0.057
    # See AnchorRule.
    initial_damping: float = 7.0
    base_momentum: float = 0.34
    streak_momentum: float = 0.35
    streak_length: float = 17.0
    growth_momentum: float = 0.0
    intercept_momentum: float = 0.64
    # See compute_local_momentum.
    linear_friction: float = 0.35
    root_friction: float = 0.14
    # See StepParameters.
    curvature_factor: float = 0.62
    # The ratio of dual to primal movement at which rho_scale does not change.
    movement_ratio: float = 1.1
    # The weight of the movement of the workers' column sums, relative to that of their rows.
    column_weight: float = 0.005
    # The weight of log(row residual / feature residual), relative to log(movement ratio).
    residual_weight: float = 0.42
    # Once the row residual is below finish_share * target_gap, finish_bias lowers rho_scale.
    finish_share: float = 0.25
    finish_bias: float = 1.6
    # The change of log(rho_scale) per unit of imbalance, and its limits.
    gain: float = 0.2
    max_decrease: float = 1.0
    max_increase: float = 0.05
    # The share of the target gap that the L1 margin costs.
    margin_share: float = 0.4
    # The squared quantum and the model's grid, relative to the remaining error.
    quantum_share: float = 0.03
    model_resolution: float = 0.03


TUNINGS: dict[Loss, Tuning] = {
    "logistic": Tuning(),
    "squared": Tuning(
        initial_rho=220.0,
        intercept_factor=0.1,
        base_momentum=0.55,
        streak_length=8.0,
        growth_momentum=0.1,
        intercept_momentum=0.9,
        linear_friction=0.5,
        root_friction=0.25,
        curvature_factor=0.7,
        movement_ratio=0.4,
        column_weight=0.05,
        residual_weight=0.25,
        gain=0.15,
        max_decrease=0.3,
        max_increase=0.1,
    ),
    "hinge": Tuning(
        initial_rho=60.0,
        intercept_factor=0.15,
        initial_damping=28.0,
        streak_momentum=0.09,
        intercept_momentum=0.95,
        linear_friction=3.3,
        root_friction=0.3,
        curvature_factor=0.55,
        movement_ratio=4.0,
        column_weight=0.07,
        residual_weight=0.38,
        finish_share=0.6,
        finish_bias=0.85,
        gain=0.14,
        max_increase=0.15,
    ),
}
