"""Totals over a set of rows, small enough to pass through a coordinator."""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING

import msgspec

if TYPE_CHECKING:  # Messages contain summaries, and importing them must not import Numba.
    from dualgap.data.rows import Rows

MAX_LABEL_COUNT = 3


class RowSummary(msgspec.Struct, frozen=True):
    """label_weights lists (label, sum of row weights), ascending, for at most 3 distinct labels.

    feature_count is the largest index plus 1. The two label sums are weighted. With more than 3
    distinct labels, the smallest 3 are listed. Without rows, every number is 0.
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
    max_index = max(rows.binary_indices.max(initial=-1), rows.valued_indices.max(initial=-1))
    return RowSummary(
        row_count=rows.row_count,
        nonzero_count=rows.nonzero_count,
        feature_count=int(max_index) + 1,
        weight_sum=float(rows.weights.sum()),
        max_weight=float(rows.weights.max()),
        max_absolute_value=float(abs(rows.values).max(initial=len(rows.binary_indices) > 0)),
        label_sum=float(weighted_labels.sum()),
        label_square_sum=float((weighted_labels * rows.labels).sum()),
        min_label=label_weights[0][0],
        max_label=float(rows.labels.max()),
        label_weights=tuple(label_weights),
    )


def merge_summaries(summaries: Iterable[RowSummary]) -> RowSummary:
    """Return the summary of the union. Sums are correctly rounded, so the order has no effect."""
    parts = [summary for summary in summaries if summary.row_count]
    weights_by_label = defaultdict(list)
    for part in parts:
        for label, weight in part.label_weights:
            weights_by_label[label].append(weight)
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
    )
