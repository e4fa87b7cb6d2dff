"""What the controller measures in a step, in mean-loss units."""

from typing import NamedTuple


class Residuals(NamedTuple):
    """Estimates of the parts of the base's gap: F, R, and what a REPAIR step would remove."""

    row: float
    feature: float
    dense: float


class Signals(NamedTuple):
    """movement and dual_movement are the squared step lengths in the metric rho, and positive.

    row_curvature is the mean curvature of a row's step relative to that of its loss, per pass.
    That mean is weighted, so it does not depend on the unit of the row weights.
    processed_fraction is the fraction of all rows that took a step. slack_cost is infinite unless
    the bound scales the duals. objective is that of the base, if all rows took a step.
    last_row_residual is F of the step before. See PassMeasures, ShardReduction and ShardStep for
    the other fields.
    """

    residuals: Residuals
    movement: float
    dual_movement: float
    rounding_residual: float
    row_curvature: float
    processed_fraction: float
    margin_norm: float
    slack_cost: float
    objective: float | None
    last_row_residual: float
