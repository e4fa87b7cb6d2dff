"""Fingerprints of blocks, which compare packed rows with the decoded ones.

A fingerprint covers the row count, and the label, weight, base margin and entries of evenly spaced
rows, including the first and the last. It depends on neither the layout nor the numbering.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.intrinsics import create_pointer
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Words
from dualgap.solver.local.matrix import (
    BASE_MARGINS_ADDRESS,
    OFFSETS_ADDRESS,
    WEIGHTS_ADDRESS,
    WORDS_ADDRESS,
    LocalMatrix,
    RowTable,
    read_entries,
    require_writable,
)

_SAMPLE_ROW_COUNT = 16
# These numbers are hashed in place of a feature.
_LABEL, _WEIGHT, _BASE_MARGIN, _INVALID_FEATURE = range(2**32, 2**32 + 4)
_MULTIPLIER, _SHIFT = np.uint64(0x9E3779B97F4A7C15), np.uint64(32)


def compute_decoded_fingerprints(rows: Rows, row_counts: list[int]) -> list[int]:
    """Return the fingerprint of each of the consecutive blocks that rows consists of."""
    if sum(row_counts) != rows.row_count:
        raise ValueError(f"the blocks have row_count={rows.row_count}, expected {sum(row_counts)}")
    base_margins = np.zeros(0) if rows.base_margins is None else rows.base_margins
    parts: list[NDArray[Any]] = [rows.binary_offsets, rows.binary_indices.view(np.uint32)]
    parts += rows.valued_offsets, rows.valued_indices.view(np.uint32), rows.values
    arrays = map(require_writable, [*parts, rows.labels, rows.weights, base_margins])
    fingerprints: list[int] = _hash_decoded_rows(np.cumsum([0, *row_counts]), *arrays).tolist()
    return fingerprints


def compute_packed_fingerprints(matrix: LocalMatrix, table: RowTable) -> list[int]:
    """Return the fingerprint of each block of table, from the memory that a pass would read."""
    features, slot_features = matrix.numbering.get_features(), matrix.slots.get_features()
    dense_count = len(matrix.dense_features)
    hashes: list[int] = _hash_packed_rows(table, dense_count, features, slot_features).tolist()
    return hashes


@compile_inline_kernel
def _mix_bits(word: np.uint64) -> np.uint64:
    word = np.uint64((word ^ word >> _SHIFT) * _MULTIPLIER)
    word = np.uint64((word ^ word >> _SHIFT) * _MULTIPLIER)
    return np.uint64(word ^ word >> _SHIFT)


@compile_inline_kernel
def _hash_entry(sample: int, feature: int, value: float) -> np.uint64:
    """A value of 0 has the hash 0, like an absent entry."""
    key = _mix_bits(np.uint64(_SAMPLE_ROW_COUNT * np.int64(feature) + sample))
    return _mix_bits(key ^ np.float64(value).view(np.uint64)) if value else np.uint64(0)


@compile_inline_kernel
def _get_sampled_row(sample: int, row_count: int) -> int:
    return sample * (row_count - 1) // max(1, min(row_count, _SAMPLE_ROW_COUNT) - 1)


@compile_inline_kernel
def _get_feature(features: Indices, number: int) -> int:
    return int(features[number]) if number < len(features) else _INVALID_FEATURE


@compile_kernel()
def _hash_decoded_rows(
    first_rows: Integers,
    binary_offsets: Integers,
    binary: Indices,
    valued_offsets: Integers,
    valued: Indices,
    values: Floats,
    labels: Floats,
    weights: Floats,
    base_margins: Floats,
) -> Words:
    hashes = np.empty(len(first_rows) - 1, np.uint64)
    for block in range(len(hashes)):
        row_count = first_rows[block + 1] - first_rows[block]
        total = np.uint64(row_count)
        for sample in range(min(row_count, _SAMPLE_ROW_COUNT)):
            row = first_rows[block] + _get_sampled_row(sample, row_count)
            total += _hash_entry(sample, _LABEL, labels[row])
            total += _hash_entry(sample, _WEIGHT, weights[row])
            if len(base_margins):
                total += _hash_entry(sample, _BASE_MARGIN, base_margins[row])
            for entry in range(binary_offsets[row], binary_offsets[row + 1]):
                total += _hash_entry(sample, binary[entry], 1.0)
            for entry in range(valued_offsets[row], valued_offsets[row + 1]):
                total += _hash_entry(sample, valued[entry], values[entry])
        hashes[block] = total
    return hashes


@compile_kernel()
def _hash_packed_rows(
    table: RowTable, dense_count: int, features: Indices, slot_features: Indices
) -> Words:
    hashes = np.empty(len(table.addresses), np.uint64)
    for block, addresses in enumerate(table.addresses):
        row_count = table.first_rows[block + 1] - table.first_rows[block]
        offsets = create_pointer(addresses[OFFSETS_ADDRESS], np.uint32)
        weights = create_pointer(addresses[WEIGHTS_ADDRESS], np.float64)
        base_margins = create_pointer(addresses[BASE_MARGINS_ADDRESS], np.float64)
        total = np.uint64(row_count)
        for sample in range(min(row_count, _SAMPLE_ROW_COUNT)):
            row = _get_sampled_row(sample, row_count)
            entries = read_entries(addresses[WORDS_ADDRESS] + 8 * np.int64(offsets[row]))
            weight = weights[row] if addresses[WEIGHTS_ADDRESS] else 1.0
            total += _hash_entry(sample, _WEIGHT, weight)
            if addresses[BASE_MARGINS_ADDRESS]:
                total += _hash_entry(sample, _BASE_MARGIN, base_margins[row])
            for index in range(1 + dense_count):
                value = entries.doubles[index] if entries.is_double else entries.singles[index]
                feature = _get_feature(features, index - 1) if index else _LABEL
                total += _hash_entry(sample, feature, value)
            for index in range(entries.private_count):
                total += _hash_entry(sample, _get_feature(features, entries.private[index]), 1.0)
            for index in range(entries.shared_count):
                total += _hash_entry(sample, _get_feature(features, entries.shared[index]), 1.0)
            for index in range(entries.valued_count):
                feature = _get_feature(features, entries.valued[index])
                if feature != _get_feature(slot_features, entries.slots[index]):
                    feature = _INVALID_FEATURE
                total += _hash_entry(sample, feature, entries.values[index])
        hashes[block] = total
    return hashes
