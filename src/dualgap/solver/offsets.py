"""Chooses the columns that a job centers, and their offsets. centering.py applies them."""

import math
from collections.abc import Sequence

from dualgap.data.summary import DenseColumn

# (feature index, offset), by ascending index.
Offsets = tuple[tuple[int, float], ...]

# In standard deviations: the mean beyond which a column is centered, and the distance from the
# previous offset that a warm start accepts.
_MIN_CENTERED_MEAN, _MAX_WARM_DISTANCE = 3.0, 10.0
# A constant column must not become 0, because its rho_j would vanish.
_RESIDUAL_MEAN = 2.0**-10


def choose_offsets(columns: Sequence[DenseColumn], previous: Offsets | None) -> Offsets:
    """Return previous, the offsets of the warm-start job, if they still suit the columns."""
    if previous is not None and _are_offsets_usable(dict(previous), columns):
        return previous
    return tuple(
        (column.feature, _compute_offset(column))
        for column in columns
        if abs(column.mean) > _MIN_CENTERED_MEAN * column.deviation
    )


def _compute_offset(column: DenseColumn) -> float:
    return column.mean - _RESIDUAL_MEAN * math.copysign(min(1.0, abs(column.mean)), column.mean)


def _are_offsets_usable(offsets: dict[int, float], columns: Sequence[DenseColumn]) -> bool:
    return offsets.keys() <= {column.feature for column in columns} and all(
        abs(_compute_offset(column) - offsets.get(column.feature, 0.0))
        <= _MAX_WARM_DISTANCE * column.deviation
        for column in columns
    )
