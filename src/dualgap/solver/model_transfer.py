"""The payload that carries a shard's model to a worker.

After the header, each touched position has one varint: its grid index minus the grid index
nearest to the point that the worker already has. A full payload starts from points of 0, and has
the positions' scale codes before the varints.
"""

import struct
from typing import NamedTuple

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel
from dualgap.solver.arrays import Buffer, Bytes, Codes, Floats, Indices, Integers, Records
from dualgap.solver.codecs import (
    MAX_VARINT_SIZE,
    read_varint,
    view_bytes,
    write_varint,
)
from dualgap.solver.feature_lists import FeatureList
from dualgap.solver.intrinsics import count_trailing_zeros, prefetch_upcoming
from dualgap.solver.model_function import (
    compute_column_metric,
    convert_from_grid,
    convert_to_grid,
    decode_scale,
)
from dualgap.solver.parameters import Metric

NO_BASE = -1
_HEADER = struct.Struct(f"<ii{len(Metric._fields)}d")
_MAX_GAIN = float(np.finfo(np.float32).max)


class ModelHeader(NamedTuple):
    """base_index is the step index of the model that the payload changes, or NO_BASE."""

    base_index: int
    step_index: int
    metric: Metric


def encode_model_payload(
    header: ModelHeader, features: FeatureList, differences: Integers, scale_codes: Codes
) -> bytes:
    prefix = _HEADER.pack(header.base_index, header.step_index, *header.metric)
    output = np.empty((2 + MAX_VARINT_SIZE) * features.count, np.uint8)
    size = 0
    if header.base_index == NO_BASE:
        size = 2 * features.count
        _select_scale_codes(features.words, scale_codes, output[:size].view(np.uint16))
    return prefix + output[: _write_differences(features.words, differences, output, size)].data


def decode_model_payload(payload: Buffer, count: int) -> tuple[ModelHeader, Codes | None, Bytes]:
    """Return the header, the scale codes of a full payload, and the varints of count positions."""
    if len(payload) < _HEADER.size:
        raise InvalidInputError(f"a model payload of {len(payload)} bytes has no header")
    base_index, step_index, *fields = _HEADER.unpack_from(payload)
    header = ModelHeader(base_index, step_index, Metric(*fields))
    content = view_bytes(payload)[_HEADER.size :]
    if base_index != NO_BASE:
        return header, None, content
    if len(content) < 2 * count:
        raise InvalidInputError(f"a model payload has fewer than {count} scale codes")
    return header, content[: 2 * count].view(np.uint16), content[2 * count :]


@compile_kernel()
def compute_differences(
    metric: Metric, scale_codes: Codes, has_intercept: bool, points: Floats, base_points: Floats
) -> Integers:
    differences = np.empty(len(points), np.int64)
    for position in range(len(points)):
        is_intercept = has_intercept and position == 0
        spacing = compute_column_metric(metric, scale_codes[position], is_intercept)[3]
        base = convert_to_grid(base_points[position], spacing)
        # Unsigned arithmetic wraps around, which differences of float64 bits need.
        differences[position] = np.uint64(convert_to_grid(points[position], spacing)) - np.uint64(
            base
        )
    return differences


@compile_kernel()
def _write_differences(words: Integers, differences: Integers, output: Bytes, cursor: int) -> int:
    for word_index in range(len(words)):
        word = np.uint64(words[word_index])
        while word:
            position = np.uint64(64 * word_index + count_trailing_zeros(word))
            cursor = write_varint(output, cursor, differences[position])
            word &= word - np.uint64(1)
    return cursor


@compile_kernel()
def _select_scale_codes(words: Integers, scale_codes: Codes, output: Codes) -> None:
    cursor = 0
    for word_index in range(len(words)):
        word = np.uint64(words[word_index])
        while word:
            output[cursor] = scale_codes[64 * word_index + count_trailing_zeros(word)]
            cursor += 1
            word &= word - np.uint64(1)


@compile_kernel()
def apply_differences(
    content: Bytes,
    metric: Metric,
    is_full: bool,
    has_intercept: bool,
    has_column_safety_factors: bool,
    scale_codes: Codes,
    local_scale_codes: Codes,
    record_indices: Indices,
    records: Records,
) -> int:
    """Update the records of one shard and return the number of bytes read.

    The column safety factor is S_j / S_kj, where S_kj sums over this worker's rows only.
    """
    count = len(record_indices)
    thresholds, spacings, gains = np.empty(count), np.empty(count), np.empty(count, np.float32)
    # The divisions and square roots have a loop of their own, which vectorizes.
    for index in range(count):
        _, strength, thresholds[index], spacings[index] = compute_column_metric(
            metric, scale_codes[index], has_intercept and index == 0
        )
        local_scale = max(decode_scale(local_scale_codes[index]), 1e-100)
        ratio = max(1.0, decode_scale(scale_codes[index]) / local_scale)
        gains[index] = min((ratio if has_column_safety_factors else 1.0) / strength, _MAX_GAIN)
    cursor = 0
    for index in range(count):
        prefetch_upcoming(records, record_indices, index)
        record, spacing = records[record_indices[index]], spacings[index]
        difference, cursor = read_varint(content, cursor)
        base = convert_to_grid(0.0 if is_full else record.point, spacing)
        record.point = convert_from_grid(np.int64(np.uint64(base) + np.uint64(difference)), spacing)
        record.threshold, record.gain = thresholds[index], gains[index]
    return cursor
