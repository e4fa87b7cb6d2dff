"""Momentum on the disagreement between workers.

Where rho_j is far below H_j, a worker's share of v_j moves by only rho_j / H_j of its error in each
step. The worker therefore continues the part of its last change that differed from the others':

    slope_j = -momentum_j * (sigma_j * own change of v_j - total change of v_j) / (l2 + rho_j)

The pass adds slope_j to the local point gradually, so that all rows share the correction. These
terms cancel in the sum over workers, so they do not interact with the anchor's momentum. They only
steer the local solver: when a worker has lost its last change, all use a slope of 0.

Here sigma_j is S_j / S_kj. If the pass uses the smaller factor of safety_factors.py, it continues
the last change by momentum_j times the ratio of the two factors. A product above 1 would amplify
the steps of rows with such features, so the worker limits momentum_j to the inverse of that ratio.

The first step has no last change. Its slope is the drift from create_anchor.
"""

import math

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Codes, Floats, Integers
from dualgap.solver.model_function import ColumnMetric, compute_column_metric, convert_to_grid
from dualgap.solver.parameters import Metric

# Columns with a smaller H_j / (l2 + rho_j) converge quickly without momentum, which saves traffic.
_MIN_HESSIAN_RATIO = 0.7
_MIN_MOMENTUM = 0.01
_DRIFT_SPACING_FACTOR = 4.0


@compile_kernel(forceinline=True)
def compute_local_momentum(metric: Metric, column: ColumnMetric) -> float:
    if metric.is_initial:
        return 1.0
    ratio = column.strength / column.hessian
    friction = metric.linear_friction * ratio + metric.root_friction * math.sqrt(ratio)
    is_used = (ratio * _MIN_HESSIAN_RATIO < 1.0) & (column.spacing > 0.0)
    is_used &= metric.local_momentum > _MIN_MOMENTUM
    return metric.local_momentum / (1.0 + friction) if is_used else 0.0


@compile_kernel()
def compute_drifts(
    metric: Metric, codes: Codes, has_intercept: bool, changes: Floats, included_share: float
) -> Integers:
    """Encode the total change of v_j / (l2 + rho_j), scaled up to all workers.

    The result is 0 exactly for the columns without momentum; other grid indices skip 0.
    """
    drifts = np.empty(len(changes), np.int64)
    for position in range(len(changes)):
        column = compute_column_metric(metric, codes[position], has_intercept and position == 0)
        drift = changes[position] / (included_share * column.strength)
        index = convert_to_grid(drift, _DRIFT_SPACING_FACTOR * column.spacing)
        drifts[position] = (index + (index >= 0)) * (compute_local_momentum(metric, column) > 0.0)
    return drifts


@compile_kernel(forceinline=True)
def decode_drift(drift: np.int64, spacing: float) -> float:
    return float(drift - (drift > 0)) * (_DRIFT_SPACING_FACTOR * spacing)
