"""Mergeable statistics of a few columns together: their collinearity, and their range by class.

A Gram matrix would square the condition number, and lose the difference of two columns that share
a sentinel value. The triangular factor of a QR decomposition keeps it.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.data.row_sample import (
    MAX_SAMPLED_COLUMN_COUNT,
    RowSample,
    decode_sample,
    encode_sample,
    merge_samples,
)
from dualgap.data.rows import Rows
from dualgap.data.summary import ColumnProfile, RowSummary
from dualgap.kernels import compile_lazy_kernel

Floats = NDArray[np.float64]
_MAX_MERGED_SAMPLE_COUNT = 32


def create_profile(rows: Rows, features: Sequence[int], labels: Sequence[float]) -> ColumnProfile:
    columns = extract_columns(rows, features)
    classes = [columns[rows.labels == label] for label in labels] or [columns]
    ranges = np.array([(part.min(axis=0), part.max(axis=0)) for part in classes])
    counts = np.ones(rows.row_count)
    samples = [RowSample(rows.labels, counts, columns)] if _is_sampled(features, labels) else []
    return _encode_profile(compute_factor(np.c_[counts, columns]), ranges, samples)


def merge_profiles(
    parts: Sequence[RowSummary], features: Sequence[int], labels: Sequence[float]
) -> ColumnProfile | None:
    """In the ranges, a column is 0 in a part that does not list it. The order has no effect."""
    if any(part.large_columns and part.profile is None for part in parts):
        return None
    factor: Floats = np.zeros((0, len(features) + 1))
    ranges = np.full((len(labels) or 1, 2, len(features)), [[np.inf], [-np.inf]])
    has_samples = _is_sampled(features, labels) and all(
        part.profile is None or part.profile.sample for part in parts
    )
    samples = []
    for part in sorted(
        parts,
        key=lambda part: (part.large_columns, part.profile, part.row_count, part.label_weights),
    ):
        part_factor, part_ranges = decode_profile(part)
        selection = np.equal.outer([-1, *dict(part.large_columns)], [-1, *features])
        means, deviations = _estimate_unlisted_columns(part, features)
        roots = part_factor @ selection
        roots[0, 1:] += part_factor[0, 0] * means
        noise = np.diag(part_factor[0, 0] * np.append(0.0, deviations))[1:][deviations > 0]
        factor = compute_factor(np.vstack([factor, roots, noise]))
        for (label, _), limits in zip(part.label_weights, part_ranges, strict=False):
            merged = ranges[labels.index(label) if labels else 0]
            lower, upper = limits @ selection[1:, 1:]
            merged[:] = np.minimum(merged[0], lower), np.maximum(merged[1], upper)
        if has_samples:
            sample = get_sample(part)
            samples.append(sample._replace(values=sample.values @ selection[1:, 1:] + means))
            if len(samples) == _MAX_MERGED_SAMPLE_COUNT:
                samples = [merge_samples(samples)]
    return _encode_profile(factor, ranges, samples)


def _estimate_unlisted_columns(part: RowSummary, features: Sequence[int]) -> Floats:
    """Return the means and the deviations of the features that only part.dense_columns lists."""
    estimates = {column.feature: (column.mean, column.deviation) for column in part.dense_columns}
    for feature, _ in part.large_columns:
        estimates.pop(feature, None)
    return np.array([estimates.get(feature, (0.0, 0.0)) for feature in features]).T


def _is_sampled(features: Sequence[int], labels: Sequence[float]) -> bool:
    return bool(labels) and len(features) <= MAX_SAMPLED_COLUMN_COUNT


def get_sample(summary: RowSummary) -> RowSample:
    if summary.profile is not None:
        return decode_sample(summary.profile.sample, len(summary.large_columns))
    labels = np.array([label for label, _ in summary.label_weights])
    counts = np.full(len(labels), summary.row_count / len(labels))
    return RowSample(labels, counts, np.zeros((len(labels), 0)))


def decode_profile(summary: RowSummary) -> tuple[Floats, Floats]:
    """Return the square factor, and the ranges with the shape (label, 2, column)."""
    size = len(summary.large_columns) + 1
    if summary.profile is None:
        return np.sqrt([[summary.row_count]]), np.zeros((len(summary.label_weights), 2, 0))
    factor = np.zeros((size, size))
    factor[np.triu_indices(size)] = np.frombuffer(summary.profile.factor)
    return factor, np.frombuffer(summary.profile.ranges).reshape(-1, 2, size - 1)


def compute_factor(matrix: Floats) -> Floats:
    """Return the square R of matrix = QR."""
    factor = np.zeros((matrix.shape[1], matrix.shape[1]))
    factor[: len(matrix)] = np.linalg.qr(matrix, "r")
    return factor


def _encode_profile(factor: Floats, ranges: Floats, samples: Sequence[RowSample]) -> ColumnProfile:
    sample = encode_sample(merge_samples(samples)) if samples else b""
    return ColumnProfile(factor[np.triu_indices(len(factor))].tobytes(), ranges.tobytes(), sample)


def extract_columns(rows: Rows, features: Sequence[int]) -> Floats:
    """Return the dense matrix of features, which ascend."""
    columns, indices = np.zeros((rows.row_count, len(features))), np.array(features, np.int64)
    parts: list[list[NDArray[Any]]] = [
        [rows.binary_offsets, rows.binary_indices, np.empty(0)],
        [rows.valued_offsets, rows.valued_indices, rows.values],
    ]
    for arrays in parts:
        # Writable arrays give the kernel one specialization.
        offsets, entries, values = (np.require(array, requirements="W") for array in arrays)
        _copy_entries(offsets, entries, values, indices, columns)
    return columns


@compile_lazy_kernel
def _copy_entries(
    offsets: NDArray[np.int64],
    indices: NDArray[np.int32],
    values: Floats,
    features: NDArray[np.int64],
    columns: Floats,
) -> None:
    """Without values, every entry is 1."""
    for row in range(len(columns)):
        column = 0
        for entry in range(offsets[row], offsets[row + 1]):
            while column < len(features) and features[column] < indices[entry]:
                column += 1
            if column < len(features) and features[column] == indices[entry]:
                columns[row, column] = values[entry] if len(values) else 1.0
