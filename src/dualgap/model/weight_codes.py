"""Lossless 16-bit codes of weights, which the solver rounds to small multiples of powers of two.

A code is a float with a sign, 6 bits of exponent and 9 of mantissa. A weight that has no such code
is an exception: its code is at least ESCAPE_CODE, and its float64 is in a separate array.
"""

import numpy as np
from numpy.typing import NDArray

Codes = NDArray[np.uint16]
Floats = NDArray[np.float64]

MANTISSA_BITS, EXPONENT_BIAS = 9, 40
# The exponent 63 is not used, so the codes from this one on are free.
ESCAPE_CODE = 0xFE00
UNUSED_CODE = 0x7FFF
EXPONENT_OFFSET = (1023 - EXPONENT_BIAS) << MANTISSA_BITS
OMITTED_BITS = 52 - MANTISSA_BITS
_MAGNITUDES = ((np.arange(2**15) + EXPONENT_OFFSET) << OMITTED_BITS).view(np.float64)
CODE_VALUES: Floats = np.concatenate([_MAGNITUDES, -_MAGNITUDES])
CODE_VALUES[UNUSED_CODE] = 0.0


def encode_values(values: Floats) -> tuple[Codes, Floats]:
    """Return the codes and the exceptions."""
    bits = values.view(np.uint64)
    upper = (bits >> OMITTED_BITS).astype(np.uint32)
    magnitudes = upper & 2**20 - 1
    magnitudes -= EXPONENT_OFFSET
    codes = magnitudes.astype(np.uint16) | np.signbit(values) * np.uint16(2**15)
    is_exception = (magnitudes >= ESCAPE_CODE - 2**15) | (bits << 64 - OMITTED_BITS != 0)
    indices = np.flatnonzero(is_exception)
    codes[indices] = ESCAPE_CODE
    return codes, values[indices]
