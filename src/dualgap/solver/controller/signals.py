"""What the controller measures in a step. Residuals and movements are in mean-loss units."""

from typing import NamedTuple

from dualgap.solver.parameters import PassMeasures, ShardReduction


class Residuals(NamedTuple):
    """Estimates of the parts of the base's gap: F, R, and what a REPAIR step would remove."""

    row: float
    feature: float
    dense: float


class Signals(NamedTuple):
    """columns and measures are the totals of all shards and the dense block, and of all reports.

    processed_share is the share of all rows that took a step.
    needs_feasible_duals tells whether the bound scales the duals until max|v_j| <= l1.
    """

    residuals: Residuals
    columns: ShardReduction
    measures: PassMeasures
    processed_share: float
    needs_feasible_duals: bool
