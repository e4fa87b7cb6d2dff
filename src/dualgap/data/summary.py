"""Totals over a set of rows, small enough to pass through a coordinator."""

import math
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import TYPE_CHECKING, NamedTuple

import msgspec

if TYPE_CHECKING:  # Messages contain summaries, and importing them must not import Numba.
    from dualgap.data.rows import Rows

MAX_LABEL_COUNT = 3
MAX_DENSE_COLUMN_COUNT = 1024
MIN_LARGE_VALUE = 4096.0
# k listed columns cost k^2 operations per row, so only long rows may exceed the first limit.
MAX_LARGE_COLUMN_COUNT, _MAX_LONG_ROW_COLUMN_COUNT = 24, 512
# A table with a possible sentinel, such as -999, also lists its medium columns if they are few,
# or no more than a row's entries.
MIN_SENTINEL_VALUE, _MIN_MEDIUM_VALUE = 998.0, 16.0
_MAX_MEDIUM_COLUMN_COUNT = 256
_SAMPLE_ROW_COUNT = 64
_MIN_DENSITY = 0.875


class DenseColumn(NamedTuple):
    """Estimates, without row weights, for the entries of a feature that are neither 0 nor 1."""

    feature: int
    entry_count: float
    mean: float
    deviation: float


class ColumnProfile(NamedTuple):
    """Arrays of float64 that describe the large columns; see column_profile.py.

    factor is the upper triangle of R in QR = [1, columns], without row weights. ranges holds the
    columns' minima and maxima for each label, or for all rows if there are more than 2 labels.
    sample is that of row_sample.py. It is empty with more labels or too many columns.
    """

    factor: bytes
    ranges: bytes
    sample: bytes = b""


class RowSummary(msgspec.Struct, frozen=True):
    """label_weights lists (label, sum of row weights), ascending, for at most 3 distinct labels.

    feature_count is the largest index plus 1. The two label sums are weighted. With more than 3
    distinct labels, the smallest 3 are listed. Without rows, every total is 0.

    dense_columns lists, ascending, the features that nearly all rows have and whose mean exceeds
    their standard deviation. They come from a sample, and only affect the number of rounds.
    large_columns lists (feature, largest absolute value), ascending, wherever that value exceeds
    max_unlisted_value. profile is None without such columns, or if an older version listed them.
    """

    row_count: int
    nonzero_count: int
    feature_count: int
    weight_sum: float
    max_weight: float
    max_absolute_value: float
    label_sum: float
    label_square_sum: float
    min_label: float
    max_label: float
    label_weights: tuple[tuple[float, float], ...]
    dense_columns: tuple[DenseColumn, ...] = ()
    large_columns: tuple[tuple[int, float], ...] = ()
    max_unlisted_value: float = sys.float_info.max
    profile: ColumnProfile | None = None


def summarize_rows(rows: "Rows") -> RowSummary:
    if rows.row_count == 0:
        return merge_summaries([])
    label_weights: list[tuple[float, float]] = []
    labels, weights = rows.labels, rows.weights
    while len(labels) and len(label_weights) < MAX_LABEL_COUNT:
        label = float(labels.min())
        is_larger = labels > label
        label_weights.append((label, float(weights[~is_larger].sum())))
        labels, weights = labels[is_larger], weights[is_larger]
    weighted_labels = rows.weights * rows.labels
    max_value = float(abs(rows.values).max(initial=len(rows.binary_indices) > 0))
    omits_medium_columns = _MIN_MEDIUM_VALUE < max_value <= MIN_SENTINEL_VALUE
    min_value = MIN_LARGE_VALUE if omits_medium_columns else _MIN_MEDIUM_VALUE
    large_columns, max_unlisted_value = _select_large_columns(
        rows.find_column_maxima(min_value) if max_value > min_value else (),
        min_value,
        rows.nonzero_count // rows.row_count,
    )
    profile = None
    if large_columns:
        from dualgap.data.column_profile import create_profile

        profile = create_profile(rows, [*dict(large_columns)], _list_classes(dict(label_weights)))
    return RowSummary(
        row_count=rows.row_count,
        nonzero_count=rows.nonzero_count,
        feature_count=rows.find_max_index() + 1,
        weight_sum=float(rows.weights.sum()),
        max_weight=float(rows.weights.max()),
        max_absolute_value=max_value,
        label_sum=float(weighted_labels.sum()),
        label_square_sum=float((weighted_labels * rows.labels).sum()),
        min_label=label_weights[0][0],
        max_label=float(rows.labels.max()),
        label_weights=tuple(label_weights),
        dense_columns=_sample_dense_columns(rows),
        large_columns=large_columns,
        max_unlisted_value=max_unlisted_value,
        profile=profile,
    )


def _list_classes(labels: Collection[float]) -> list[float]:
    return sorted(labels) if len(labels) < MAX_LABEL_COUNT else []


def _select_large_columns(
    columns: Iterable[tuple[int, float]], max_unlisted_value: float, row_length: int
) -> tuple[tuple[tuple[int, float], ...], float]:
    """Return large_columns and max_unlisted_value. columns may repeat a feature."""
    maxima = dict(sorted(columns))
    medium_count = sum(value <= MIN_LARGE_VALUE for value in maxima.values())
    if medium_count > min(max(MAX_LARGE_COLUMN_COUNT, row_length), _MAX_MEDIUM_COLUMN_COUNT):
        max_unlisted_value = max(max_unlisted_value, MIN_LARGE_VALUE)
    max_count = min(max(MAX_LARGE_COLUMN_COUNT, 2 * row_length), _MAX_LONG_ROW_COLUMN_COUNT)
    omitted_values = sorted(maxima.values(), reverse=True)[max_count:]
    limit = max([max_unlisted_value, *omitted_values])
    return tuple(column for column in maxima.items() if column[1] > limit), limit


def _sample_dense_columns(rows: "Rows") -> tuple[DenseColumn, ...]:
    features, *statistics = rows.sample_columns(min(rows.row_count, _SAMPLE_ROW_COUNT))
    columns = map(DenseColumn, features.tolist(), *(values.tolist() for values in statistics))
    return _select_dense_columns(columns, rows.row_count)


def _merge_dense_columns(parts: list[RowSummary]) -> tuple[DenseColumn, ...]:
    columns_by_feature = defaultdict(list)
    for part in parts:
        for column in part.dense_columns:
            columns_by_feature[column.feature].append(column)
    merged = []
    for feature, columns in sorted(columns_by_feature.items()):
        count = math.fsum(column.entry_count for column in columns)
        mean = math.fsum(column.entry_count * column.mean for column in columns) / count
        square_sum = math.fsum(
            column.entry_count * (column.deviation**2 + (column.mean - mean) ** 2)
            for column in columns
        )
        merged.append(DenseColumn(feature, count, mean, math.sqrt(square_sum / count)))
    return _select_dense_columns(merged, sum(part.row_count for part in parts))


def _select_dense_columns(
    columns: Iterable[DenseColumn], row_count: int
) -> tuple[DenseColumn, ...]:
    return tuple(
        column
        for column in columns
        if column.entry_count > _MIN_DENSITY * row_count and abs(column.mean) > column.deviation
    )[:MAX_DENSE_COLUMN_COUNT]


def merge_summaries(summaries: Iterable[RowSummary]) -> RowSummary:
    """Return the summary of the union. Sums are correctly rounded, so the order has no effect."""
    parts = [summary for summary in summaries if summary.row_count]
    large_columns, max_unlisted_value = _select_large_columns(
        (column for part in parts for column in part.large_columns),
        max(
            [
                _MIN_MEDIUM_VALUE,
                *(min(part.max_unlisted_value, part.max_absolute_value) for part in parts),
            ]
        ),
        max((part.nonzero_count // part.row_count for part in parts), default=0),
    )
    weights_by_label = defaultdict(list)
    for part in parts:
        for label, weight in part.label_weights:
            weights_by_label[label].append(weight)
    profile = None
    if large_columns:
        from dualgap.data.column_profile import merge_profiles

        profile = merge_profiles(parts, [*dict(large_columns)], _list_classes(weights_by_label))
    return RowSummary(
        row_count=sum(part.row_count for part in parts),
        nonzero_count=sum(part.nonzero_count for part in parts),
        feature_count=max((part.feature_count for part in parts), default=0),
        weight_sum=math.fsum(part.weight_sum for part in parts),
        max_weight=max((part.max_weight for part in parts), default=0.0),
        max_absolute_value=max((part.max_absolute_value for part in parts), default=0.0),
        label_sum=math.fsum(part.label_sum for part in parts),
        label_square_sum=math.fsum(part.label_square_sum for part in parts),
        min_label=min((part.min_label for part in parts), default=0.0),
        max_label=max((part.max_label for part in parts), default=0.0),
        label_weights=tuple(
            (label, math.fsum(weights_by_label[label]))
            for label in sorted(weights_by_label)[:MAX_LABEL_COUNT]
        ),
        dense_columns=_merge_dense_columns(parts),
        large_columns=large_columns,
        max_unlisted_value=max_unlisted_value,
        profile=profile,
    )
