"""Totals over a set of rows, small enough to pass through a coordinator."""

import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np

from dualgap.rows.feature_sketch import (
    UNKNOWN_SKETCH,
    estimate_distinct_count,
    merge_feature_sketches,
    sketch_features,
)
from dualgap.rows.offset_statistics import (
    Floats,
    OffsetBin,
    Residuals,
    create_offset_bins,
    merge_residuals,
    summarize_residuals,
)
from dualgap.rows.sparse_rows import Rows, take_rows

MAX_LABEL_COUNT = 3
MAX_LISTED_COLUMN_COUNT, MAX_LARGE_COLUMN_COUNT = 256, 512
MIN_LARGE_VALUE = 64.0
_SAMPLE_ROW_COUNT = 64
_MIN_VALUED_DENSITY, _MIN_BINARY_DENSITY = 0.1, 0.95


# A leader has thousands of summaries. The garbage collector would visit them for 0.1 s at a time.
class DenseColumn(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """Estimates for a feature's entries, from a sample and without row weights."""

    feature: int
    entry_count: float
    mean: float
    deviation: float


class RowSummary(msgspec.Struct, frozen=True, gc=False):
    """label_weights lists (label, sum of row weights), ascending, for at most 3 distinct labels.

    feature_count is the largest index plus 1. With more than 3 distinct labels, the smallest 3 are
    listed. Without rows, every total is 0. The sums of labels and base margins are weighted, and
    base_margin_product_sum is that of base margin * (base margin - 2 * label).

    dense_columns lists, ascending, the features that have a value other than 1 in a tenth of the
    rows, or a 1 in nearly all. They come from a sample, and only affect the number of rounds.
    large_columns lists (feature, largest absolute value), ascending, wherever that value exceeds
    max_unlisted_value.

    Read residuals and offset_bins through their getters: rows without base margins have no bins,
    and the summaries of releases before 0.3.0 have neither.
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
    base_margin_sum: float = 0.0
    base_margin_product_sum: float = 0.0
    max_base_margin: float = 0.0
    residuals: Residuals | None = None
    offset_bins: tuple[OffsetBin, ...] = ()
    feature_sketch: bytes = UNKNOWN_SKETCH


_WEIGHTED_FIELDS = (
    "weight_sum",
    "label_sum",
    "label_square_sum",
    "base_margin_sum",
    "base_margin_product_sum",
)


def get_residuals(summary: RowSummary) -> Residuals:
    """Derived residuals have an outer range, and a variance of at least its rounding error."""
    if summary.residuals is not None:
        return summary.residuals
    mean = (summary.label_sum - summary.base_margin_sum) / summary.weight_sum
    squares, products = summary.label_square_sum, summary.base_margin_product_sum
    return Residuals(
        mean,
        max(
            (squares + products) / summary.weight_sum - mean * mean,
            1e-15 * (squares + abs(products)) / summary.weight_sum,
        ),
        summary.min_label - summary.max_base_margin,
        summary.max_label + summary.max_base_margin,
    )


def get_offset_bins(summary: RowSummary) -> tuple[OffsetBin, ...]:
    if not summary.max_base_margin and len(summary.label_weights) == 2:
        return tuple(OffsetBin(0.0, *item) for item in summary.label_weights)
    weight = summary.weight_sum
    total = OffsetBin(summary.base_margin_sum / weight, summary.label_sum / weight, weight)
    return summary.offset_bins or (total,)


def estimate_column_count(summaries: Sequence[RowSummary]) -> int:
    """Estimate how many distinct features occur. Without all sketches, return an upper bound."""
    parts = [summary for summary in summaries if summary.row_count]
    sketch = merge_feature_sketches([part.feature_sketch for part in parts])
    feature_count = max((part.feature_count for part in parts), default=0)
    nonzero_count = sum(part.nonzero_count for part in parts)
    return round(min(estimate_distinct_count(sketch), feature_count, nonzero_count))


def estimate_valued_column_count(summary: RowSummary) -> int:
    """Estimate how many features have a value other than 1. Return 0 if that is unknown."""
    sketch = summary.feature_sketch
    count = estimate_distinct_count(sketch, is_valued=True) if sketch else 0
    return round(min(count, estimate_column_count([summary])))


def summarize_rows(rows: Rows) -> RowSummary:
    if rows.row_count == 0:
        return merge_summaries([])
    max_value = float(abs(rows.values).max(initial=len(rows.binary_indices) > 0))
    large_columns, max_unlisted_value = _select_large_columns(
        rows.find_column_maxima(MIN_LARGE_VALUE) if max_value > MIN_LARGE_VALUE else (),
        MIN_LARGE_VALUE,
    )
    margins = np.zeros(1) if rows.base_margins is None else rows.base_margins
    return msgspec.structs.replace(
        summarize_targets(rows.labels, rows.weights, margins),
        nonzero_count=rows.nonzero_count,
        feature_count=rows.find_max_index() + 1,
        max_absolute_value=max_value,
        dense_columns=_sample_dense_columns(rows),
        large_columns=large_columns,
        max_unlisted_value=max_unlisted_value,
        feature_sketch=sketch_features(rows.binary_indices, rows.valued_indices),
    )


def summarize_targets(labels: Floats, weights: Floats, margins: Floats) -> RowSummary:
    """Return the summary of non-empty rows without features. margins are the base margins."""
    label_weights: list[tuple[float, float]] = []
    larger_labels, larger_weights = labels, weights
    while len(larger_labels) and len(label_weights) < MAX_LABEL_COUNT:
        label = float(larger_labels.min())
        is_larger = larger_labels > label
        label_weights.append((label, float(larger_weights[~is_larger].sum())))
        larger_labels, larger_weights = larger_labels[is_larger], larger_weights[is_larger]
    weighted_labels = weights * labels
    return RowSummary(
        row_count=len(labels),
        nonzero_count=0,
        feature_count=0,
        weight_sum=float(weights.sum()),
        max_weight=float(weights.max()),
        max_absolute_value=0.0,
        label_sum=float(weighted_labels.sum()),
        label_square_sum=float((weighted_labels * labels).sum()),
        min_label=label_weights[0][0],
        max_label=float(labels.max()),
        label_weights=tuple(label_weights),
        base_margin_sum=float((weights * margins).sum()),
        base_margin_product_sum=float((weights * margins * (margins - 2 * labels)).sum()),
        max_base_margin=float(abs(margins).max()),
        residuals=summarize_residuals(labels - margins, weights),
        offset_bins=create_offset_bins(margins, labels, weights) if margins.any() else (),
    )


def summarize_intervals(rows: Rows, summary: RowSummary) -> dict[int, RowSummary]:
    """summary is that of all rows. The results omit the features, which no factor changes."""
    if rows.times is None:
        return {}
    intervals, counts = np.unique(rows.times, return_counts=True)
    summaries = [summary]
    if len(intervals) > 1:
        groups = np.split(np.argsort(rows.times, kind="stable"), counts.cumsum()[:-1])
        margins = np.zeros(rows.row_count) if rows.base_margins is None else rows.base_margins
        summaries = [summarize_targets(rows.labels[i], rows.weights[i], margins[i]) for i in groups]
    summaries = [add_feature_fields(item, ()) for item in summaries]
    return dict(zip(intervals.tolist(), summaries, strict=True))


def scale_summary(summary: RowSummary, factor: float) -> RowSummary:
    """Return the summary of the rows with their weights multiplied by factor."""
    if factor == 1:
        return summary
    return msgspec.structs.replace(
        summary,
        max_weight=factor * summary.max_weight,
        label_weights=tuple((label, factor * weight) for label, weight in summary.label_weights),
        offset_bins=tuple(
            OffsetBin(item.offset, item.label, factor * item.weight) for item in summary.offset_bins
        ),
        **{name: factor * getattr(summary, name) for name in _WEIGHTED_FIELDS},
    )


def merge_summaries(summaries: Iterable[RowSummary]) -> RowSummary:
    """Return the summary of the union. Sums are correctly rounded, so the order has no effect."""
    parts = list(summaries)
    return add_feature_fields(merge_targets(parts), parts)


def merge_labels(summaries: Iterable[RowSummary]) -> RowSummary:
    """Like merge_targets, without residuals and offset_bins, which dominate its duration."""
    parts = [summary for summary in summaries if summary.row_count]
    weights_by_label = defaultdict(list)
    for part in parts:
        for label, weight in part.label_weights:
            weights_by_label[label].append(weight)
    sums: dict[str, Any] = {
        name: math.fsum(map(attrgetter(name), parts)) for name in _WEIGHTED_FIELDS
    }
    return RowSummary(
        row_count=sum(part.row_count for part in parts),
        nonzero_count=0,
        feature_count=0,
        max_weight=max((part.max_weight for part in parts), default=0.0),
        max_absolute_value=0.0,
        min_label=min((part.min_label for part in parts), default=0.0),
        max_label=max((part.max_label for part in parts), default=0.0),
        label_weights=tuple(
            (label, math.fsum(weights_by_label[label]))
            for label in sorted(weights_by_label)[:MAX_LABEL_COUNT]
        ),
        max_base_margin=max((part.max_base_margin for part in parts), default=0.0),
        **sums,
    )


def merge_targets(summaries: Sequence[RowSummary]) -> RowSummary:
    """Like merge_summaries, without the fields that depend on the rows' features."""
    residuals = None
    offset_bins: tuple[OffsetBin, ...] = ()
    if weighted := [part for part in summaries if part.row_count and part.weight_sum]:
        weights = [part.weight_sum for part in weighted]
        residuals = merge_residuals(list(map(get_residuals, weighted)), weights)
    if any(part.max_base_margin for part in weighted):
        # Sorting or converting all the tuples in one call would hold the GIL for seconds.
        values = (chain.from_iterable(get_offset_bins(part)) for part in weighted)
        bins = np.concatenate([np.fromiter(item, float) for item in values]).reshape(-1, 3).T
        offset_bins = create_offset_bins(*bins[:, np.lexsort(bins[::-1])])
    labels = merge_labels(summaries)
    return msgspec.structs.replace(labels, residuals=residuals, offset_bins=offset_bins)


def add_feature_fields(target: RowSummary, summaries: Iterable[RowSummary]) -> RowSummary:
    """Return target with the fields of the union that depend on the rows' features."""
    parts = [summary for summary in summaries if summary.row_count]
    unlisted_values = (min(part.max_unlisted_value, part.max_absolute_value) for part in parts)
    large_columns, max_unlisted_value = _select_large_columns(
        (column for part in parts for column in part.large_columns),
        max([MIN_LARGE_VALUE, *unlisted_values]),
    )
    return msgspec.structs.replace(
        target,
        nonzero_count=sum(part.nonzero_count for part in parts),
        feature_count=max((part.feature_count for part in parts), default=0),
        max_absolute_value=max((part.max_absolute_value for part in parts), default=0.0),
        dense_columns=_merge_dense_columns(parts),
        large_columns=large_columns,
        max_unlisted_value=max_unlisted_value,
        feature_sketch=merge_feature_sketches([part.feature_sketch for part in parts]),
    )


def _select_large_columns(
    columns: Iterable[tuple[int, float]], max_unlisted_value: float
) -> tuple[tuple[tuple[int, float], ...], float]:
    """Return large_columns and max_unlisted_value. columns may repeat a feature."""
    maxima = dict(sorted(columns))
    omitted_values = sorted(maxima.values(), reverse=True)[MAX_LARGE_COLUMN_COUNT:]
    limit = max([max_unlisted_value, *omitted_values])
    return tuple(column for column in maxima.items() if column[1] > limit), limit


def _sample_dense_columns(rows: Rows) -> tuple[DenseColumn, ...]:
    sample_count = min(rows.row_count, _SAMPLE_ROW_COUNT)
    sample = np.arange(1, 2 * sample_count, 2) * rows.row_count // (2 * sample_count)
    part = take_rows(rows, sample)
    indices = np.concatenate([part.valued_indices, part.binary_indices])
    values = np.concatenate([part.values, np.ones(len(part.binary_indices))])
    features, ranks, counts = np.unique(indices, return_inverse=True, return_counts=True)
    means = np.bincount(ranks, values) / counts
    deviations = np.sqrt(np.bincount(ranks, (values - means[ranks]) ** 2) / counts)
    min_densities = np.where(
        (means == 1) & (deviations == 0), _MIN_BINARY_DENSITY, _MIN_VALUED_DENSITY
    )
    is_frequent = counts > min_densities * sample_count
    fields = features, counts * (rows.row_count / sample_count), means, deviations
    columns = map(DenseColumn, *(field[is_frequent].tolist() for field in fields))
    return _select_dense_columns(columns, rows.row_count)


def _merge_dense_columns(parts: list[RowSummary]) -> tuple[DenseColumn, ...]:
    columns_by_feature = defaultdict(list)
    for part in parts:
        for column in part.dense_columns:
            columns_by_feature[column.feature].append(column)
    merged = []
    for feature, columns in columns_by_feature.items():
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
    """If there are too many, keep those with the largest norms."""

    def is_dense(column: DenseColumn) -> bool:
        is_binary = (column.mean, column.deviation) == (1, 0)
        min_density = _MIN_BINARY_DENSITY if is_binary else _MIN_VALUED_DENSITY
        return column.entry_count > min_density * row_count

    ordered = sorted(filter(is_dense, columns), key=lambda item: (-get_square_sum(item), item))
    return tuple(sorted(ordered[:MAX_LISTED_COLUMN_COUNT]))


def get_square_sum(column: DenseColumn) -> float:
    return column.entry_count * (column.mean**2 + column.deviation**2)
