"""The payload that carries a shard's model to a worker.

After the header, each touched position has one varint: its grid index minus the grid index
nearest to the point that the worker already has. A full payload starts from points of 0, and has
the positions' column codes before the varints. A job's first model, and a difference from
the preceding step, end with the drifts of the positions that have local momentum, as varints.
"""

import struct
from typing import NamedTuple

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import (
    Buffer,
    Bytes,
    Codes,
    Floats,
    Indices,
    Integers,
    Records,
)
from dualgap.solver.codecs import (
    MAX_VARINT_SIZE,
    read_varint,
    view_bytes,
    write_varint,
)
from dualgap.solver.feature_lists import FeatureList
from dualgap.solver.intrinsics import count_trailing_zeros, prefetch_upcoming
from dualgap.solver.local_momentum import compute_local_momentum, decode_drift
from dualgap.solver.model_function import (
    MAX_FLOAT32,
    compute_column_metric,
    convert_from_grid,
    convert_to_grid,
)
from dualgap.solver.parameters import Metric
from dualgap.solver.safety_factors import compute_safety_factor

NO_BASE = -1
_HEADER = struct.Struct(f"<ii{len(Metric._fields)}d")
_CODE_SIZE = 4
# A limited momentum must stay positive, because that indicates a drift in the payload.
_MIN_FLOAT32 = float(np.finfo(np.float32).tiny)


class ModelHeader(NamedTuple):
    """base_index is the step index of the model that the payload changes, or NO_BASE."""

    base_index: int
    step_index: int
    metric: Metric

    @property
    def has_drifts(self) -> bool:
        return bool(self.metric.is_initial) or NO_BASE < self.base_index == self.step_index - 1


def encode_model_payload(
    header: ModelHeader,
    features: FeatureList,
    differences: Integers,
    drifts: Integers,
    codes: Codes,
) -> bytes:
    prefix = _HEADER.pack(header.base_index, header.step_index, *header.metric)
    output = np.empty((_CODE_SIZE + 2 * MAX_VARINT_SIZE) * features.count, np.uint8)
    size = 0
    if header.base_index == NO_BASE:
        size = _CODE_SIZE * features.count
        _select_codes(features.words, codes, output[:size].view(np.uint32))
    size = _write_varints(features.words, differences, False, output, size)
    if header.has_drifts:
        size = _write_varints(features.words, drifts, True, output, size)
    return prefix + output[:size].data


def decode_model_payload(payload: Buffer, count: int) -> tuple[ModelHeader, Codes | None, Bytes]:
    """Return the header, the column codes of a full payload, and the varints of count positions."""
    if len(payload) < _HEADER.size:
        raise InvalidInputError(f"a model payload of {len(payload)} bytes has no header")
    base_index, step_index, *fields = _HEADER.unpack_from(payload)
    header = ModelHeader(base_index, step_index, Metric(*fields))
    content = view_bytes(payload)[_HEADER.size :]
    if base_index != NO_BASE:
        return header, None, content
    if len(content) < _CODE_SIZE * count:
        raise InvalidInputError(f"a model payload has fewer than {count} column codes")
    return header, content[: _CODE_SIZE * count].view(np.uint32), content[_CODE_SIZE * count :]


@compile_kernel()
def compute_differences(
    metric: Metric, codes: Codes, has_intercept: bool, points: Floats, base_points: Floats
) -> Integers:
    differences = np.empty(len(points), np.int64)
    for position in range(len(points)):
        is_intercept = has_intercept and position == 0
        spacing = compute_column_metric(metric, codes[position], is_intercept).spacing
        base = convert_to_grid(base_points[position], spacing)
        # Unsigned arithmetic wraps around, which differences of float64 bits need.
        differences[position] = np.uint64(convert_to_grid(points[position], spacing)) - np.uint64(
            base
        )
    return differences


@compile_kernel()
def _write_varints(
    words: Integers, values: Integers, omits_zeros: bool, output: Bytes, cursor: int
) -> int:
    for word_index in range(len(words)):
        word = np.uint64(words[word_index])
        while word:
            position = np.uint64(64 * word_index + count_trailing_zeros(word))
            value = values[position]
            cursor = write_varint(output, cursor, value) - (omits_zeros & (value == 0))
            word &= word - np.uint64(1)
    return cursor


@compile_kernel()
def _select_codes(words: Integers, codes: Codes, output: Codes) -> None:
    cursor = 0
    for word_index in range(len(words)):
        word = np.uint64(words[word_index])
        while word:
            output[cursor] = codes[64 * word_index + count_trailing_zeros(word)]
            cursor += 1
            word &= word - np.uint64(1)


@compile_kernel()
def apply_differences(
    content: Bytes,
    metric: Metric,
    is_full: bool,
    has_drifts: bool,
    has_own_changes: bool,
    has_intercept: bool,
    has_column_safety_factors: bool,
    codes: Codes,
    local_scale_codes: Codes,
    record_indices: Indices,
    records: Records,
) -> int:
    """Update the records of one shard and return the number of bytes read."""
    count = len(record_indices)
    spacings, differences = np.empty(count), np.empty(count, np.int64)
    thresholds, gains = np.empty(count, np.float32), np.empty(count, np.float32)
    momenta = np.empty(count, np.float32)
    # The divisions and square roots have a loop of their own, which vectorizes.
    for index in range(count):
        column = compute_column_metric(metric, codes[index], has_intercept and index == 0)
        thresholds[index], spacings[index] = column.threshold, column.spacing
        ratio = compute_safety_factor(codes[index], local_scale_codes[index], metric.scale_offset)
        gains[index] = min(
            (ratio if has_column_safety_factors else 1.0) / column.strength, MAX_FLOAT32
        )
        momenta[index] = compute_local_momentum(metric, column) * has_drifts
    # The workers' slopes cancel only with the factors S_j / S_kj. See local_momentum.py.
    slope_gains = gains.copy() if metric.scale_offset else gains
    for index in range(count if metric.scale_offset else 0):
        code, local_code = codes[index], local_scale_codes[index]
        ratio = compute_safety_factor(code, local_code, 0.0)
        ratio /= compute_safety_factor(code, local_code, metric.scale_offset)
        slope_gains[index] = min(gains[index] * ratio, MAX_FLOAT32)
        if has_own_changes:
            momenta[index] = min(momenta[index], max(1.0 / ratio, _MIN_FLOAT32))
    cursor = 0
    for index in range(count):
        differences[index], cursor = read_varint(content, cursor)
    for index in range(count):
        prefetch_upcoming(records, record_indices, index)
        record, spacing = records[record_indices[index]], spacings[index]
        base = np.uint64(convert_to_grid(0.0 if is_full else record.point, spacing))
        record.point = convert_from_grid(np.int64(base + np.uint64(differences[index])), spacing)
        record.threshold, record.gain = thresholds[index], gains[index]
        # Reading and then discarding avoids a branch that cannot be predicted.
        drift, next_cursor = read_varint(content, cursor)
        cursor += (next_cursor - cursor) * (momenta[index] > 0)
        own_change = slope_gains[index] * record.slope if has_own_changes else np.float32(0.0)
        record.slope = momenta[index] * (decode_drift(drift, spacing) - own_change)
    return cursor
