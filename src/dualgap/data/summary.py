"""Totals over a set of rows, small enough to pass through a coordinator."""

import msgspec


class RowSummary(msgspec.Struct, frozen=True):
    """label_weights lists (label, sum of row weights), ascending, for at most 3 distinct labels.

    feature_count is the largest index plus 1. The two label sums are weighted.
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
