"""The proximal term of one sparse feature, and the grids on which its model is sent.

    H_j    = curvature * S_j,  S_j = sum_i weight_i * x_ij^2,  M_j = the mean of nonzero x_ij^2
    rho_j  = rho_scale * (H_j / M_j)^rho_exponent * M_j^0.7 + hessian_fraction * H_j
    l1_j   = l1 - min(l1 / 2, l1_margin * sqrt(H_j))
    z_j    = soft(v_j + rho_j * c_j, l1_j) / (l2 + rho_j)

This module uses only IEEE + - * / and sqrt, without fastmath or fused multiply-add, so servers,
workers and audits get the same bits on every CPU.
"""

import math
from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import cast_to_bits, cast_to_float
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.parameters import ProximalParameters

_EXPONENT_MASK, _ONE_BITS = 0x7FF << 52, 1023 << 52
_MIN_SPACING, _MAX_GRID_INDEX = 1e-200, 2.0**61
# At 1, a column's unit would not affect its steps. At 0.5, rho_j would suit the penalty best.
_MAGNITUDE_EXPONENT = 0.7


class Column(NamedTuple):
    """strength is l2 + rho. momentum is the fraction of its last change that a worker continues.

    gain_factor tends to 1 for a frequent feature, whose local step is already a Newton step.
    """

    hessian: float
    rho: float
    strength: float
    l1: float
    momentum: float
    gain_factor: float
    weight_spacing: float
    drift_spacing: float


@compile_kernel(forceinline=True)
def compute_column(proximal: ProximalParameters, square_sum: float, mean_square: float) -> Column:
    hessian = proximal.curvature * np.float64(square_sum)
    # The bits of a float approximate its logarithm, which gives a reproducible power.
    logarithm = proximal.rho_exponent * (cast_to_bits(hessian) - _ONE_BITS)
    magnitude = cast_to_bits(np.float64(mean_square)) - _ONE_BITS
    logarithm += (_MAGNITUDE_EXPONENT - proximal.rho_exponent) * magnitude
    rho = proximal.rho_scale * cast_to_float(_ONE_BITS + np.int64(logarithm))
    rho += proximal.hessian_fraction * hessian
    strength = proximal.l2 + rho
    ratio = strength / hessian
    spacing = proximal.weight_resolution / math.sqrt(hessian + proximal.l2)
    return Column(
        hessian,
        rho,
        strength,
        compute_solver_l1(proximal, hessian),
        compute_local_momentum(proximal, ratio),
        1.0 + (proximal.gain_factor - 1.0) * ratio / (ratio + proximal.gain_damping),
        floor_spacing(spacing),
        floor_spacing(min(spacing, proximal.drift_resolution / strength)),
    )


@compile_kernel(forceinline=True)
def compute_local_momentum(proximal: ProximalParameters, ratio: float) -> float:
    """A worker's part of v_j moves by only ratio = (l2 + rho_j) / H_j of its error in a step."""
    return proximal.local_momentum / (1.0 + proximal.momentum_damping * ratio)


@compile_kernel(forceinline=True)
def compute_solver_l1(proximal: ProximalParameters, hessian: float) -> float:
    """The solver aims below l1, because one |v_j| above it makes the bound scale all duals."""
    return proximal.l1 - min(0.5 * proximal.l1, proximal.l1_margin * math.sqrt(hessian))


@compile_kernel(forceinline=True)
def floor_spacing(spacing: float) -> float:
    """Round down to a positive power of two."""
    return cast_to_float(cast_to_bits(max(spacing, _MIN_SPACING)) & _EXPONENT_MASK)


@compile_kernel(forceinline=True)
def convert_to_grid(value: float, spacing: float) -> np.int64:
    """Return the index of the nearest grid point, or 0 for NaN."""
    index = np.rint(value / spacing)
    return np.int64(min(_MAX_GRID_INDEX, max(-_MAX_GRID_INDEX, index)) if index == index else 0.0)
