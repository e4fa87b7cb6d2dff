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
    compress_bytes,
    decompress_bytes,
    read_varint,
    view_bytes,
    write_varint,
)
from dualgap.solver.feature_lists import FeatureList
from dualgap.solver.intrinsics import count_trailing_zeros, prefetch_element
from dualgap.solver.model_function import (
    compute_column_metric,
    convert_from_grid,
    convert_to_grid,
    decode_scale,
)
from dualgap.solver.parameters import Metric

NO_BASE = -1
_HEADER = struct.Struct(f"<ii{len(Metric._fields)}d")
_PREFETCH_DISTANCE = 24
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
    if header.base_index != NO_BASE:
        return prefix + output[: _write_differences(features.words, differences, output, 0)].data
    _write_scale_codes(features.words, scale_codes, output, features.count)
    size = _write_differences(features.words, differences, output, 2 * features.count)
    return prefix + compress_bytes(output[:size])


def decode_model_payload(payload: Buffer, count: int) -> tuple[ModelHeader, Codes | None, Bytes]:
    """Return the header, the scale codes of a full payload, and the varints of count positions."""
    if len(payload) < _HEADER.size:
        raise InvalidInputError(f"a model payload of {len(payload)} bytes has no header")
    base_index, step_index, *fields = _HEADER.unpack_from(payload)
    header = ModelHeader(base_index, step_index, Metric(*fields))
    body = memoryview(payload)[_HEADER.size :]
    if base_index != NO_BASE:
        return header, None, view_bytes(body)
    content = decompress_bytes(body)
    if len(content) < 2 * count:
        raise InvalidInputError(f"a model payload has fewer than {count} scale codes")
    scale_codes = content[:count] | content[count : 2 * count].astype(np.uint16) << np.uint16(8)
    return header, scale_codes, content[2 * count :]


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
def _write_scale_codes(words: Integers, scale_codes: Codes, output: Bytes, count: int) -> None:
    """Write all low bytes, then all high bytes."""
    cursor = 0
    for word_index in range(len(words)):
        word = np.uint64(words[word_index])
        while word:
            code = scale_codes[64 * word_index + count_trailing_zeros(word)]
            output[cursor], output[count + cursor] = code & 255, code >> 8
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
    cursor = 0
    last = len(record_indices) - 1
    for index in range(len(record_indices)):
        prefetch_element(records, record_indices[min(index + _PREFETCH_DISTANCE, last)])
        record = records[record_indices[index]]
        _, strength, threshold, spacing = compute_column_metric(
            metric, scale_codes[index], has_intercept and index == 0
        )
        difference, cursor = read_varint(content, cursor)
        base = convert_to_grid(0.0 if is_full else record.point, spacing)
        record.point = convert_from_grid(np.int64(np.uint64(base) + np.uint64(difference)), spacing)
        record.threshold = threshold
        safety_factor = 1.0
        if has_column_safety_factors:
            local_scale = max(decode_scale(local_scale_codes[index]), 1e-100)
            safety_factor = max(1.0, decode_scale(scale_codes[index]) / local_scale)
        record.gain = min(safety_factor / strength, _MAX_GAIN)
    return cursor
