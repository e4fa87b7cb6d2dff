"""S_j and M_j of a column as one integer, and the table of the constants that follow from it.

The code 0 means that a position has no column. A code is one byte if M_j is 1, and S_j has three
mantissa bits and is between 2^-12 and 2^19. Only the other codes need a row of their own.
"""

from typing import Any

import numpy as np

from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.exchange.narrow_integers import (
    ESCAPE,
    NarrowIntegers,
    SignedBytes,
    widen_integers,
)
from dualgap.solver.kernels.arrays import Floats, Integers, Records, Singles
from dualgap.solver.method.columns import compute_column
from dualgap.solver.parameters import ProximalParameters

# The fields of Column, with S_j, l1 / strength as the threshold, and two reciprocals.
_FIELDS = """square_sum inverse_strength threshold momentum gain_factor weight_spacing
    inverse_spacing drift_spacing"""
CONSTANTS_TYPE = np.dtype([(name, "f8") for name in _FIELDS.split()], align=True)
# From its lowest bit on, a code has the 11 high bits of S_j, the exponent of M_j, the other 20 bits
# of S_j, and the mantissa of M_j. The bias is the high bits of 12, the middle of the short codes.
_ONE_EXPONENT, _BIAS = 127, 0x414
_MAX_PREDICTED_INDEX = 2.0**61
SHORT_CODE_COUNT = 256


@compile_inline_kernel
def _skip_zero(value: Any) -> Any:
    return value + (value >= 0)


@compile_inline_kernel
def _restore_zero(value: Any) -> Any:
    return value - (value > 0)


@compile_kernel()
def encode_scales(scales: Singles) -> Integers:
    """scales has the rows S_j and M_j."""
    codes = np.empty(scales.shape[1], np.int64)
    for index in range(len(codes)):
        square = np.int64(np.float32(scales[0, index]).view(np.uint32))
        mean = np.int64(np.float32(scales[1, index]).view(np.uint32))
        bits = square >> 20 | (mean >> 23 ^ _ONE_EXPONENT) << 11
        bits |= (square & 0xFFFFF) << 19 | (mean & 0x7FFFFF) << 39
        codes[index] = _skip_zero(bits - _BIAS)
    return codes


@compile_kernel()
def subtract_codes(codes: Integers, known: Integers) -> Integers:
    """Return differences other than 0, which add_code_changes turns into the code 0."""
    changes = np.empty_like(codes)
    for index in range(len(codes)):
        changes[index] = _skip_zero(codes[index] - known[index])
    return changes


@compile_kernel()
def add_code_changes(codes: Integers, changes: Integers) -> None:
    for index in range(len(codes)):
        codes[index] = (codes[index] + _restore_zero(changes[index])) * (changes[index] != 0)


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
        bits, row = _restore_zero(code) + _BIAS, table[index]
        square = np.uint32((bits & 0x7FF) << 20 | bits >> 19 & 0xFFFFF).view(np.float32)
        mean = np.uint32((bits >> 11 & 0xFF ^ _ONE_EXPONENT) << 23 | bits >> 39).view(np.float32)
        row.square_sum, column = square, compute_column(proximal, float(square), float(mean))
        exists = code != 0  # Otherwise these give a record of zeros.
        row.inverse_strength = inverse = 1 / column.strength if exists else 0.0
        row.threshold = column.l1 * inverse if column.l1 else 0.0
        row.weight_spacing = exists * column.weight_spacing
        row.inverse_spacing = exists / column.weight_spacing
        row.momentum, row.gain_factor = column.momentum, column.gain_factor
        row.drift_spacing = column.drift_spacing
    return table


@compile_kernel()
def compute_weights(
    proximal: ProximalParameters, codes: NarrowIntegers, indices: NarrowIntegers
) -> Floats:
    table, values = create_constants(proximal, codes), widen_integers(indices)
    weights, escape_count = values.view(np.float64), 0
    for index in range(len(values)):
        row, escape_count = find_constants(codes.small[index], escape_count)
        weights[index] = values[index] * table[row].weight_spacing
    return weights


@compile_inline_kernel
def find_grid_index(weight: float, inverse_spacing: float) -> np.int64:
    """Return the index of the nearest grid point, or 0 without a column or beyond the grid."""
    point = weight * inverse_spacing
    return np.int64(np.rint(point) if abs(point) < _MAX_PREDICTED_INDEX else 0.0)


@compile_kernel()
def find_grid_indices(table: Records, codes: SignedBytes, weights: Floats) -> Integers:
    indices, escape_count = np.empty(len(codes), np.int64), 0
    for index in range(len(codes)):
        row, escape_count = find_constants(codes[index], escape_count)
        indices[index] = find_grid_index(weights[index], table[row].inverse_spacing)
    return indices
