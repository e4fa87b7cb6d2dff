"""Column scales as short codes, whose constants a table holds, and the records that they set."""

import numpy as np

from benchmarks.exchange.codecs import compile_function
from dualgap.solver.method.columns import compute_column

RECORD_TYPE = np.dtype([("weight", "f4"), ("slope", "f4"), ("gain", "f4"), ("change", "i4")])
# A short scale has 3 mantissa bits, so its exponent and mantissa index a table of this size.
SHORT_CODE_COUNT, SHORT_SHIFT = 2**11, 20


def round_scales(square_sums: np.ndarray, bit_count: int, min_exact_sum: float) -> np.ndarray:
    """Round up to bit_count mantissa bits, so that the workers' fractions sum to at most 1."""
    mask = np.uint32(2 ** (23 - bit_count) - 1)
    rounded = ((square_sums.view(np.uint32) + mask) & ~mask).view(np.float32)
    return np.where(square_sums < min_exact_sum, rounded, square_sums)


def convert_scales(square_sums: np.ndarray) -> np.ndarray:
    """Return the integers that are sent. Those of rounded scales are below SHORT_CODE_COUNT."""
    bits = round_scales(square_sums, 3, 256.0).view(np.uint32).astype(np.int64)
    return bits // 2**SHORT_SHIFT + bits % 2**SHORT_SHIFT * SHORT_CODE_COUNT


def encode_scale_codes(scales: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each column's row in the table, and the scales of the rows that codes use."""
    bits = scales[0].view(np.uint32)
    is_long = (bits % 2**SHORT_SHIFT != 0) | (scales[1] != 1)
    codes = bits >> SHORT_SHIFT
    first, stop = codes[~is_long].min(initial=SHORT_CODE_COUNT), codes[~is_long].max(initial=0) + 1
    short = (np.arange(first, stop, dtype=np.uint32) << SHORT_SHIFT).view(np.float32)
    codes -= first
    codes[is_long] = len(short) + np.arange(is_long.sum())
    return codes, np.c_[np.array([short, np.ones_like(short)]), scales[:, is_long]]


@compile_function
def create_table(proximal, scales, change_unit):
    table = np.empty((scales.shape[1], 4), np.float32)
    for code in range(len(table)):
        column = compute_column(proximal, scales[0, code], scales[1, code])
        table[code, 0] = column.weight_spacing
        table[code, 1] = column.gain_factor * column.drift_spacing
        table[code, 2] = column.gain_factor * scales[0, code] / column.strength
        table[code, 3] = column.momentum * change_unit
    return table


@compile_function
def set_records(table, codes, weight_indices, drift_indices, own_square_sums, records):
    """This omits the thresholds of L1."""
    for index in range(len(records)):
        code, record = codes[index], records[index]
        gain = table[code, 2] / own_square_sums[index]
        momentum = table[code, 3] * gain * np.float32(record.change)
        record.weight = np.float32(weight_indices[index]) * table[code, 0]
        record.slope = np.float32(drift_indices[index]) * table[code, 1] - momentum
        record.gain, record.change = gain, 0


@compile_function
def gather_changes(records):
    changes = np.empty(len(records), np.int64)
    for index in range(len(records)):
        changes[index] = records[index].change
    return changes
