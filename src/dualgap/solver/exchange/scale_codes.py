"""S_j and M_j of a column as one integer, and the table of the constants that follow from it.

The code 0 means that a position has no column. A code is one byte if M_j is 1, and S_j has three
mantissa bits and is between 2^-12 and 2^19. Only the other codes need a row of their own.
"""

from typing import Any

import numpy as np

from dualgap.runtime.intrinsics import cast_to_bits, cast_to_single
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.exchange.narrow_integers import ESCAPE, NarrowIntegers, widen_integers
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Records, Singles
from dualgap.solver.method.columns import compute_column
from dualgap.solver.parameters import ProximalParameters

# The fields of Column, with S_j, l1 / strength as the threshold, and one reciprocal.
_FIELDS = """square_sum inverse_strength threshold momentum gain_factor weight_spacing
    drift_spacing"""
CONSTANTS_TYPE = np.dtype([(name, "f8") for name in _FIELDS.split()], align=True)
# From its lowest bit on, a code has the 11 high bits of S_j, the exponent of M_j, the other 20 bits
# of S_j, and the mantissa of M_j. The bias is the high bits of 12, the middle of the short codes.
_ONE_EXPONENT, _BIAS = 127, 0x414
_MAX_PREDICTED_INDEX = 2.0**61
# The change of the bits of S_j that means that a position has no column.
_NO_COLUMN = 2**32
SHORT_CODE_COUNT = 256


@compile_inline_kernel
def _skip_zero(value: Any) -> Any:
    return value + (value >= 0)


@compile_inline_kernel
def _restore_zero(value: Any) -> Any:
    return value - (value > 0)


@compile_inline_kernel
def _join_bits(square: Any, mean: Any) -> Any:
    bits = square >> 20 | (mean >> 23 ^ _ONE_EXPONENT) << 11
    return _skip_zero((bits | (square & 0xFFFFF) << 19 | (mean & 0x7FFFFF) << 39) - _BIAS)


@compile_inline_kernel
def _split_code(code: Any) -> tuple[Any, Any]:
    """Return the float32 bits of S_j and M_j, which are those of 12 and 1 for the code 0."""
    bits = _restore_zero(code) + _BIAS
    square = (bits & 0x7FF) << 20 | bits >> 19 & 0xFFFFF
    return square, (bits >> 11 & 0xFF ^ _ONE_EXPONENT) << 23 | bits >> 39


@compile_inline_kernel
def _decode_scales(code: Any) -> tuple[float, float]:
    square, mean = _split_code(code)
    return np.float64(cast_to_single(square)), np.float64(cast_to_single(mean))


@compile_kernel()
def subtract_scales(
    bits: Indices, known_bits: Indices, ranks: Indices
) -> tuple[Integers, Integers]:
    """Return the changes of the bits of S_j and of M_j, which are short if the values are close.

    Both bits have those rows. ranks has each column's index in known_bits, or else their length.
    The results have a last element for positions without a column.
    """
    squares, means = np.empty(len(ranks) + 1, np.int64), np.empty(len(ranks) + 1, np.int64)
    squares[-1], means[-1] = _NO_COLUMN, 0
    for index in range(len(ranks)):
        square, mean = _split_code(0)
        if ranks[index] < known_bits.shape[1]:
            square, mean = known_bits[0, ranks[index]] + 0, known_bits[1, ranks[index]] + 0
        squares[index], means[index] = bits[0, index] - square, bits[1, index] - mean
    return squares, means


@compile_kernel(_nrt=False)
def add_scale_changes(codes: Integers, changes: Integers) -> None:
    """changes has the results of subtract_scales. The second is omitted if it is 0."""
    for index in range(len(codes)):
        square, mean = _split_code(codes[index])
        mean += changes[1, index] if len(changes) > 1 else 0
        code = _join_bits(square + changes[0, index], mean)
        codes[index] = 0 if changes[0, index] == _NO_COLUMN else code


@compile_inline_kernel
def find_constants(code: Any, escape_count: int) -> tuple[Any, int]:
    """Return the row for the byte that follows escape_count escapes, and the next such count."""
    row = code - ESCAPE + (SHORT_CODE_COUNT + escape_count & -np.int64(code == ESCAPE))
    return np.uint64(row), escape_count + (code == ESCAPE)


@compile_kernel()
def create_constants(proximal: ProximalParameters, codes: NarrowIntegers) -> Records:
    """Return a row for each byte from ESCAPE on, and then one for each element of codes.large."""
    table = np.empty(SHORT_CODE_COUNT + len(codes.large), CONSTANTS_TYPE)
    for index in range(len(table)):
        is_short = index < SHORT_CODE_COUNT
        code = index + ESCAPE if is_short else codes.large[np.uint64(index - SHORT_CODE_COUNT)]
        (square, mean), row = _decode_scales(code), table[index]
        row.square_sum, column = square, compute_column(proximal, square, mean)
        exists = code != 0  # Otherwise these give a record of zeros.
        row.inverse_strength = inverse = 1 / column.strength if exists else 0.0
        row.threshold = column.l1 * inverse if column.l1 else 0.0
        row.weight_spacing = exists * column.weight_spacing
        row.momentum, row.gain_factor = column.momentum, column.gain_factor
        row.drift_spacing = column.drift_spacing
    return table


@compile_inline_kernel
def compute_spacing(proximal: ProximalParameters, code: Any) -> float:
    """Return the weight_spacing, or 0 without a column. Unlike a table, this vectorizes."""
    square, mean = _decode_scales(code)
    return compute_column(proximal, square, mean).weight_spacing if code else 0.0


@compile_kernel()
def compute_weights(
    proximal: ProximalParameters, codes: Integers, indices: NarrowIntegers
) -> Floats:
    values = widen_integers(indices)
    for index in range(len(values)):
        values[index] = cast_to_bits(values[index] * compute_spacing(proximal, codes[index]))
    return values.view(np.float64)


@compile_inline_kernel
def find_grid_index(weight: float, spacing: float) -> np.int64:
    """Return the index of the nearest grid point, or 0 without a column or beyond the grid."""
    point = weight / spacing
    return np.int64(np.rint(point) if abs(point) < _MAX_PREDICTED_INDEX else 0.0)


@compile_kernel()
def subtract_weights(
    proximal: ProximalParameters, scales: Singles, indices: Integers, known: Floats
) -> Integers:
    """Return indices, less those of the grid points nearest to known, and then a 0."""
    changes = np.zeros(len(indices) + 1, np.int64)
    for index in range(len(indices)):
        spacing = compute_column(proximal, scales[0, index], scales[1, index]).weight_spacing
        changes[index] = indices[index] - find_grid_index(known[index], spacing)
    return changes
