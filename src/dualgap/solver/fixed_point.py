"""Exact column sums: sum_i d_i * x_ij for integers d_i, independent of order and grouping.

A column sum has three int64 limbs. Entries equal to 1 add d_i to the binary limb. Other entries
add the product, scaled by value_scale, to the high limb, and its fraction, scaled by
fraction_scale, to the low limb. A row's contribution is a function of d_i alone, so an update is
contribution(new) - contribution(old).

No limb can overflow. |d_i| <= weight_i * limit_scale, and those limits sum to at most 2^61.
|x_ij| * value_scale <= 1, so the same bound holds for the high limb, and
row_count * fraction_scale <= 2^61 bounds the low limb. Differences need one more bit.
"""

import math
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.vectors import Vector, convert_lanes, round_lanes

BINARY_LIMB, HIGH_LIMB, LOW_LIMB = range(3)
LIMB_COUNT = 3
EPSILON = 2.0**-52
# The floating-point error of a repaired v_j, relative to sum_i |alpha_i * x_ij|.
PRODUCT_ERROR = 16 * EPSILON
_MAX_SUM = 2.0**61
_MAX_DUAL = 2.0**51  # Duals and their differences convert to float64 exactly.


class ProductScales(NamedTuple):
    """Both are powers of two. fraction_scale is 0 when the high limb is precise enough."""

    value_scale: float
    fraction_scale: float

    @property
    def resolution(self) -> float:
        """An upper bound on the absolute error of one rounded product, in units of d_i."""
        return 1 / (self.value_scale * max(1.0, self.fraction_scale))


def floor_to_power_of_two(value: float) -> float:
    return math.ldexp(0.5, math.frexp(value)[1])


def choose_limit_scale(weight_sum: float, max_weight: float) -> float:
    return floor_to_power_of_two(min(_MAX_SUM / weight_sum, _MAX_DUAL / max_weight))


def choose_product_scales(max_value: float, row_count: int, tolerance: float) -> ProductScales:
    """Return the coarsest scales with a column error <= tolerance, or else the finest safe ones."""
    value_scale = floor_to_power_of_two(1 / max(max_value, 1e-100))
    required_scale = 2 * floor_to_power_of_two(row_count / max(tolerance, 1e-200))
    if required_scale <= value_scale:
        return ProductScales(required_scale, 0.0)
    max_fraction_scale = floor_to_power_of_two(_MAX_SUM / row_count)
    return ProductScales(value_scale, min(max_fraction_scale, required_scale / value_scale))


def combine_limbs(limbs: Integers, scales: ProductScales) -> Floats:
    """Return column sums in units of d_i. limbs has shape (LIMB_COUNT, column_count)."""
    sums = combine_valued_limbs(limbs, scales)
    sums += limbs[BINARY_LIMB]
    return sums


def combine_valued_limbs(limbs: Integers, scales: ProductScales) -> Floats:
    """Return combine_limbs without the binary limb."""
    sums: Floats = limbs[LOW_LIMB] / max(1.0, scales.fraction_scale)
    sums += limbs[HIGH_LIMB]
    sums /= scales.value_scale
    return sums


# An explicit fastmath=False keeps a fastmath caller from passing on its own setting.
@compile_kernel(fastmath=False, forceinline=True)
def split_products(
    coefficients: Vector, values: Vector, scales: ProductScales
) -> tuple[Vector, Vector]:
    """Return the high and the low limbs of coefficients * values. scales may differ by lane."""
    products = values * scales.value_scale * coefficients
    high = round_lanes(products)
    low = round_lanes((products - high) * scales.fraction_scale)
    return convert_lanes(high, np.int64), convert_lanes(low, np.int64)
