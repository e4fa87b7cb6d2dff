"""Exact column sums: sum_i d_i * x_ij for integers d_i, independent of order and grouping.

Entries equal to 1 add d_i to a binary limb. Other entries add the product, scaled by value_scale,
to a high limb, and its fraction, scaled by fraction_scale, to a low limb. A row's contribution is
a function of d_i alone, so an update is contribution(new) - contribution(old), and removing a row
subtracts its contribution.

No limb can overflow. |d_i| <= weight_i * limit_scale, and those limits sum to at most 2^61.
|x_ij| * value_scale <= 1, so the same bound holds for the high limb, and
row_count * fraction_scale <= 2^61 bounds the low limb. Differences need one more bit.
"""

import math
from typing import NamedTuple

from dualgap.runtime.intrinsics import cast_to_bits, cast_to_float, fuse_multiply_add
from dualgap.runtime.kernels import compile_kernel

EPSILON = 2.0**-52
MAX_SUM = 2.0**61
MAX_DUAL = 2.0**51  # Duals and their differences convert to float64 exactly.
# Scales allow for data that is this much larger, so that a warm start can usually keep them.
HEADROOM = 4.0
FLOAT_BITS = 53
_MAX_FRACTION_SCALE = 2.0**40
# Adding this to a value within +-MAX_DUAL rounds it, and leaves the integer in the lowest bits.
# Unlike a conversion to int64, that vectorizes without AVX-512.
_ROUNDING_BIAS = 3 * MAX_DUAL

# The binary sums of a column are of the duals, of their upper limits and of their negated lower
# limits. Its valued sums have a high and a low limb for each of those and for the squared values,
# and then the sum of the limits without the values.
DUAL_CHANNEL, UPPER_CHANNEL, LOWER_CHANNEL, SQUARE_CHANNEL = range(4)
DUAL_LIMB_COUNT = 2
BINARY_LIMB_COUNT, WEIGHT_LIMB, VALUED_LIMB_COUNT = 3, 8, 9


class ProductScales(NamedTuple):
    """Both are powers of two. fraction_scale is 0 when the high limb is precise enough."""

    value_scale: float
    fraction_scale: float

    @property
    def resolution(self) -> float:
        """An upper bound on the absolute error of one rounded product, in units of d_i."""
        return 1 / (self.value_scale * max(1.0, self.fraction_scale))

    def can_sum(self, max_value: float, row_count: int) -> bool:
        return max_value * self.value_scale <= 1 and row_count * self.fraction_scale <= MAX_SUM


def floor_to_power_of_two(value: float) -> float:
    return math.ldexp(0.5, math.frexp(value)[1])


def choose_product_scales(max_value: float, row_count: int, tolerance: float) -> ProductScales:
    """Return the coarsest scales with a column error <= tolerance, or else the finest safe ones."""
    value_scale = floor_to_power_of_two(1 / (HEADROOM * max(max_value, 1e-100)))
    required_scale = 2 * floor_to_power_of_two(row_count / max(tolerance, 1e-200))
    if required_scale <= value_scale:
        return ProductScales(required_scale, 0.0)
    max_scale = min(_MAX_FRACTION_SCALE, floor_to_power_of_two(MAX_SUM / (HEADROOM * row_count)))
    return ProductScales(value_scale, min(max_scale, required_scale / value_scale))


@compile_kernel(fastmath=False, forceinline=True)
def truncate_weight(weight: float, bit_count: int) -> float:
    """Keep bit_count significant bits."""
    return cast_to_float(cast_to_bits(weight) & -1 << FLOAT_BITS - bit_count)


# An explicit fastmath=False keeps a fastmath caller from passing on its own setting.
@compile_kernel(fastmath=False, forceinline=True)
def split_product(coefficient: float, value: float, scales: ProductScales) -> tuple[int, int]:
    """Return the high and the low limb of coefficient * value."""
    scaled = value * scales.value_scale
    high = scaled * coefficient + _ROUNDING_BIAS
    fraction = fuse_multiply_add(scaled, coefficient, _ROUNDING_BIAS - high)
    low, bias = fraction * scales.fraction_scale + _ROUNDING_BIAS, cast_to_bits(_ROUNDING_BIAS)
    return cast_to_bits(high) - bias, cast_to_bits(low) - bias
