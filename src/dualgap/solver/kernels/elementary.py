"""exp and log from IEEE arithmetic alone, with a relative error below 4 * EPSILON.

Unlike calls into the C library, they vectorize, and they give the same bits on every CPU.
"""

import math

import numpy as np

from dualgap.runtime.intrinsics import cast_to_bits, cast_to_float, fuse_multiply_add
from dualgap.runtime.kernels import compile_kernel

# log(2) in two parts. The first has trailing zero bits, so its product with an exponent is exact.
_LOG2_HIGH, _LOG2_LOW = 6.93147180369123816490e-01, 1.90821492927058770002e-10
_LOG2 = _LOG2_HIGH + _LOG2_LOW
_SQRT_HALF_BITS = 0x3FE6A09E667F3BCD
_EXP_COEFFICIENTS = np.array([1 / math.factorial(power) for power in range(13, -1, -1)])
_LOG_COEFFICIENTS = np.array([2 / power for power in range(19, 0, -2)])


@compile_kernel(forceinline=True)
def compute_exp(value: float) -> float:
    """Return exp of value clipped to [-700, 700]."""
    value = min(700.0, max(-700.0, value))
    exponent = np.rint(value * (1 / _LOG2))
    remainder = (value - exponent * _LOG2_HIGH) - exponent * _LOG2_LOW
    total: float = _EXP_COEFFICIENTS[0]
    for index in range(1, len(_EXP_COEFFICIENTS)):
        total = fuse_multiply_add(total, remainder, _EXP_COEFFICIENTS[index])
    return total * cast_to_float((np.int32(exponent) + 1023) << 52)


@compile_kernel(forceinline=True)
def compute_log(value: float) -> float:
    """Return log(max(value, 1e-300)) from the series of 2 * atanh((m - 1) / (m + 1))."""
    bits = cast_to_bits(max(value, 1e-300))
    exponent = (bits - _SQRT_HALF_BITS) >> 52
    mantissa = cast_to_float(bits - (exponent << 52))
    ratio = (mantissa - 1.0) / (mantissa + 1.0)
    total: float = _LOG_COEFFICIENTS[0]
    for index in range(1, len(_LOG_COEFFICIENTS)):
        total = fuse_multiply_add(total, ratio * ratio, _LOG_COEFFICIENTS[index])
    return float(np.int32(exponent)) * _LOG2 + total * ratio
