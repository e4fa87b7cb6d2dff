"""The model as a function of v, the anchor c, the column statistics and a Metric.

    H_j      = curvature * S_j,   S_j = sum_i weight_i * x_ij^2, rounded up to a 24-bit code
    M_j      = the mean of x_ij^2 over the column's entries, rounded to a power of two
    rho_j    = rho_scale * H_j^rho_exponent * M_j^magnitude_exponent + hessian_share * H_j
    l1_j     = l1 - min(l1 / 2, norm_margin * sqrt(H_j))
    point_j  = (v_j + rho_j * c_j) / (l2 + rho_j), rounded to a power-of-two grid
    w_j      = soft(point_j, l1_j / (l2 + rho_j))

A marked column, whose code is odd, has rho_j >= min_marked_share * H_j.
The intercept has l1 = l2 = 0. This module uses only IEEE + - * / and sqrt, without fastmath or
fused multiply-add, so servers, workers and audits get the same bits on every CPU.
"""

import math
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Codes, Floats, Integers
from dualgap.solver.intrinsics import cast_to_bits, cast_to_float
from dualgap.solver.parameters import Metric
from dualgap.solver.penalty import apply_soft_threshold

# A scale code is the exponent and the top 13 mantissa bits of a float64. Its rounding error is the
# share of v that a step leaves unresolved.
_CODE_SHIFT, _CODE_BITS = 39, 24
_EXPONENT_MASK = 0x7FF << 52
_MIN_HESSIAN = 1e-100
_MAX_GRID_INDEX = 2.0**61
_ONE_BITS = 1023 << 52
_MAGNITUDE_BIAS = 128
# Where |log2(M_j)| exceeds this, M_j has the exponent 1 - rho_exponent, which makes the steps
# independent of the column's unit.
MAGNITUDE_RANGE = 16.0
MAX_FLOAT32 = float(np.finfo(np.float32).max)


class ColumnMetric(NamedTuple):
    """strength is l2 + rho. threshold is l1 / strength as a float32. spacing is 0 for no grid."""

    hessian: float
    rho: float
    strength: float
    l1: float
    threshold: float
    spacing: float


def encode_scales(square_sums: Floats, rounds_up: bool) -> Codes:
    offset = (1 << _CODE_SHIFT) - 1 if rounds_up else 0
    return ((square_sums.view(np.int64) + offset) >> _CODE_SHIFT).astype(np.uint32)


def encode_columns(square_sums: Floats, weight_sums: Floats) -> Codes:
    """Return the biased exponent of M_j above the scale code of S_j."""
    mean_squares = np.divide(
        square_sums, weight_sums, out=np.ones(len(square_sums)), where=weight_sums > 0
    )
    exponents = np.clip(np.frexp(0.75 * mean_squares)[1] + _MAGNITUDE_BIAS, 0, 255)
    codes: Codes = exponents.astype(np.uint32) << _CODE_BITS | encode_scales(square_sums, True)
    return codes


def mark_columns(codes: Codes, elements: Integers) -> None:
    """Round each S_j up in place, so that exactly the codes of elements are odd."""
    codes += codes & 1
    codes[elements] += 1


@compile_kernel(forceinline=True)
def decode_scale(code: int) -> float:
    """Return S_j of a scale code or a column code."""
    return abs(cast_to_float(np.int64(code) << _CODE_SHIFT))


@compile_kernel(forceinline=True)
def decode_magnitude(code: int) -> float:
    """Return M_j of a column code."""
    return cast_to_float(_ONE_BITS + ((np.int64(code) >> _CODE_BITS) - _MAGNITUDE_BIAS << 52))


@compile_kernel(forceinline=True)
def compute_column_metric(metric: Metric, code: int, is_intercept: bool) -> ColumnMetric:
    hessian = max(metric.curvature * decode_scale(code), _MIN_HESSIAN)
    # The bits of a float approximate its logarithm, which gives a reproducible power.
    logarithm = metric.rho_exponent * (cast_to_bits(hessian) - _ONE_BITS)
    magnitude = float((np.int64(code) >> _CODE_BITS) - _MAGNITUDE_BIAS)
    clipped = min(metric.magnitude_range, max(-metric.magnitude_range, magnitude))
    logarithm += 2.0**52 * (
        metric.magnitude_exponent * clipped + (1.0 - metric.rho_exponent) * (magnitude - clipped)
    )
    rho = metric.rho_scale * cast_to_float(_ONE_BITS + np.int64(logarithm))
    rho += metric.hessian_share * hessian
    rho = max(rho, metric.min_marked_share * hessian * (np.int64(code) & 1))
    # The controller does not set l1_margin, but stored versions have it.
    margin = metric.norm_margin * math.sqrt(hessian) + metric.l1_margin * math.sqrt(rho)
    l1, l2 = metric.l1 - min(0.5 * metric.l1, margin), metric.l2
    if is_intercept:
        rho, l1, l2 = max(rho * metric.intercept_factor, metric.min_intercept_rho), 0.0, 0.0
    strength = l2 + rho
    threshold = np.float64(np.float32(min(l1 / strength, MAX_FLOAT32)))
    spacing = min(
        metric.primal_resolution / math.sqrt(hessian + l2), metric.dual_resolution / strength
    )
    # A finer grid could not change a weight, and would overflow the index of a point.
    spacing = max(spacing, threshold * 2.0**-56 * (spacing > 0.0))
    spacing = max(spacing, metric.min_resolution / math.sqrt(hessian + l2))
    spacing = cast_to_float(cast_to_bits(spacing) & _EXPONENT_MASK)
    return ColumnMetric(hessian, rho, strength, l1, threshold, spacing)


@compile_kernel()
def sum_hessian_ratios(metric: Metric, codes: Codes) -> float:
    """Return the sum of H_j / rho_j over the nonempty columns."""
    total = 0.0
    for code in codes:
        column = compute_column_metric(metric, code, False)
        total += column.hessian / column.rho if decode_scale(code) else 0.0
    return total


@compile_kernel(forceinline=True)
def convert_to_grid(point: float, spacing: float) -> np.int64:
    """Return the index of the nearest grid point. With spacing 0 every float64 is a grid point."""
    if spacing == 0.0:
        return np.int64(cast_to_bits(point))
    return np.int64(min(_MAX_GRID_INDEX, max(-_MAX_GRID_INDEX, np.rint(point / spacing))))


@compile_kernel(forceinline=True)
def convert_from_grid(index: np.int64, spacing: float) -> float:
    return cast_to_float(index) if spacing == 0.0 else float(index) * spacing


@compile_kernel(forceinline=True)
def compute_weight(column: ColumnMetric, shared: float, center: float) -> float:
    """Return the weight without quantization."""
    return apply_soft_threshold(shared + column.rho * center, column.l1) / column.strength


@compile_kernel()
def compute_model(
    metric: Metric, codes: Codes, has_intercept: bool, shared: Floats, center: Floats
) -> tuple[Floats, Floats]:
    """Return the quantized points and the weights."""
    points, weights = np.empty(len(shared)), np.empty(len(shared))
    for position in range(len(shared)):
        column = compute_column_metric(metric, codes[position], has_intercept and position == 0)
        threshold, spacing = column.threshold, column.spacing
        weight = compute_weight(column, shared[position], center[position])
        # Adding the threshold back keeps its rounding to float32 out of the weight.
        exact = weight + math.copysign(threshold, weight)
        if weight == 0.0:
            exact = (shared[position] + column.rho * center[position]) / column.strength
            exact = min(threshold, max(-threshold, exact))
        point = convert_from_grid(convert_to_grid(exact, spacing), spacing)
        if weight == 0.0 and abs(point) > threshold:
            # Rounding must not turn a zero weight into a nonzero one.
            point -= math.copysign(spacing, point)
        points[position] = point
        weights[position] = apply_soft_threshold(point, threshold)
    return points, weights
