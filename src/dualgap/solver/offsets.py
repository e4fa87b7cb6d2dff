"""Chooses the columns that centering.py and large_columns.py apply to."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from dualgap.data.summary import DenseColumn, RowSummary
from dualgap.solver.fixed_point import floor_to_power_of_two

# (feature index, offset), by ascending index.
Offsets = tuple[tuple[int, float], ...]

# In standard deviations: the mean beyond which a column is centered, and the distance from the
# previous offset that a warm start accepts.
_MIN_CENTERED_MEAN, _MAX_WARM_DISTANCE = 3.0, 10.0
# A constant column must not become 0, because its rho_j would vanish.
_RESIDUAL_MEAN = 2.0**-10


class LargeColumn(NamedTuple):
    """scale is a typical centered entry. factor brings all entries into the ordinary range."""

    feature: int
    scale: float
    factor: float


def choose_offsets(columns: Sequence[DenseColumn], previous: Offsets | None) -> Offsets:
    """Return previous, the offsets of the warm-start job, if they still suit the columns."""
    if previous is not None and _are_offsets_usable(dict(previous), columns):
        return previous
    return tuple(
        (column.feature, _compute_offset(column))
        for column in columns
        if abs(column.mean) > _MIN_CENTERED_MEAN * column.deviation
    )


def bound_ordinary_values(summary: RowSummary, offsets: Offsets) -> float:
    """Bound the centered entries of every column that summary.large_columns does not list."""
    large = dict(summary.large_columns)
    sizes = [abs(offset) for feature, offset in offsets if feature not in large]
    return min(summary.max_absolute_value, summary.max_unlisted_value) + max(sizes, default=0.0)


def choose_large_columns(summary: RowSummary, offsets: Offsets) -> tuple[LargeColumn, ...]:
    deviations = {column.feature: column.deviation for column in summary.dense_columns}
    max_value, centered = bound_ordinary_values(summary, offsets), dict(offsets)
    return tuple(
        LargeColumn(
            feature,
            max(1.0, deviations[feature]) if feature in centered else value,
            floor_to_power_of_two(min(1.0, max_value / (value + abs(centered.get(feature, 0.0))))),
        )
        for feature, value in summary.large_columns
    )


def _compute_offset(column: DenseColumn) -> float:
    return column.mean - _RESIDUAL_MEAN * math.copysign(min(1.0, abs(column.mean)), column.mean)


def _are_offsets_usable(offsets: dict[int, float], columns: Sequence[DenseColumn]) -> bool:
    return offsets.keys() <= {column.feature for column in columns} and all(
        abs(_compute_offset(column) - offsets.get(column.feature, 0.0))
        <= _MAX_WARM_DISTANCE * column.deviation
        for column in columns
    )
