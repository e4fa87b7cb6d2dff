"""The model as a function of v, the anchor c, the column statistics and a Metric.

    H_j      = curvature * S_j,   S_j = sum_i weight_i * x_ij^2, rounded up to a 16-bit code
    1/rho_j  = 1/(tau * H_j) + 1/(cap + floor * sqrt(H_j))
    point_j  = (v_j + rho_j * c_j) / (l2 + rho_j), rounded to a power-of-two grid
    w_j      = soft(point_j, l1 / (l2 + rho_j))

The intercept has l1 = l2 = 0. This module uses only IEEE + - * / and sqrt, without fastmath or
fused multiply-add, so servers, workers and audits get the same bits on every CPU.
"""

import math

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Codes, Floats
from dualgap.solver.intrinsics import cast_to_bits, cast_to_float
from dualgap.solver.parameters import Metric
from dualgap.solver.penalty import apply_soft_threshold

_CODE_SHIFT = 48  # A scale code is the exponent and the top 4 mantissa bits of a float64.
_EXPONENT_MASK = 0x7FF << 52
_MIN_HESSIAN = 1e-100
_MAX_GRID_INDEX = 2.0**61


def encode_scales(square_sums: Floats, rounds_up: bool) -> Codes:
    offset = (1 << _CODE_SHIFT) - 1 if rounds_up else 0
    return ((square_sums.view(np.int64) + offset) >> _CODE_SHIFT).astype(np.uint16)


@compile_kernel(forceinline=True)
def decode_scale(code: int) -> float:
    return cast_to_float(np.int64(code) << _CODE_SHIFT)


@compile_kernel(forceinline=True)
def compute_column_metric(
    metric: Metric, scale_code: int, is_intercept: bool
) -> tuple[float, float, float, float]:
    """Return rho, the strength l2 + rho, the threshold, and the grid spacing (0 for none)."""
    hessian = max(metric.curvature * decode_scale(scale_code), _MIN_HESSIAN)
    upper = metric.tau * hessian
    limit = metric.cap + metric.floor * math.sqrt(hessian)
    rho = upper * limit / (upper + limit)
    l1, l2 = metric.l1, metric.l2
    if is_intercept:
        rho, l1, l2 = max(rho, metric.min_intercept_rho), 0.0, 0.0
    strength = l2 + rho
    spacing = min(
        metric.primal_resolution / math.sqrt(hessian + l2), metric.dual_resolution / strength
    )
    return rho, strength, l1 / strength, cast_to_float(cast_to_bits(spacing) & _EXPONENT_MASK)


@compile_kernel(forceinline=True)
def convert_to_grid(point: float, spacing: float) -> np.int64:
    """Return the index of the nearest grid point. With spacing 0 every float64 is a grid point."""
    if spacing == 0.0:
        return np.int64(cast_to_bits(point))
    return np.int64(min(_MAX_GRID_INDEX, max(-_MAX_GRID_INDEX, np.rint(point / spacing))))


@compile_kernel(forceinline=True)
def convert_from_grid(index: np.int64, spacing: float) -> float:
    return cast_to_float(index) if spacing == 0.0 else float(index) * spacing


@compile_kernel()
def compute_solution(
    metric: Metric, scale_codes: Codes, has_intercept: bool, shared: Floats, anchor: Floats
) -> Floats:
    """Return the weights without quantization. has_intercept marks position 0 as unpenalized."""
    solution = np.empty(len(shared))
    for position in range(len(shared)):
        rho, strength, threshold, _ = compute_column_metric(
            metric, scale_codes[position], has_intercept and position == 0
        )
        point = (shared[position] + rho * anchor[position]) / strength
        solution[position] = apply_soft_threshold(point, threshold)
    return solution


@compile_kernel()
def compute_model(
    metric: Metric, scale_codes: Codes, has_intercept: bool, shared: Floats, anchor: Floats
) -> tuple[Floats, Floats]:
    """Return the quantized points and the weights."""
    points, weights = np.empty(len(shared)), np.empty(len(shared))
    for position in range(len(shared)):
        rho, strength, threshold, spacing = compute_column_metric(
            metric, scale_codes[position], has_intercept and position == 0
        )
        exact = (shared[position] + rho * anchor[position]) / strength
        point = convert_from_grid(convert_to_grid(exact, spacing), spacing)
        if abs(exact) <= threshold < abs(point):
            # Rounding must not turn a zero weight into a nonzero one.
            point -= math.copysign(spacing, point)
        points[position] = point
        weights[position] = apply_soft_threshold(point, threshold)
    return points, weights
