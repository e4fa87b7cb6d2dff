"""The parts of a summary that determine the best constant model of rows with offsets."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
# Equal steps of a class's weight, and geometric ones in both tails. Rows beyond the last step
# lower the default gap to about the limit that the objective's rounding error sets.
_TAIL_FRACTIONS = np.r_[np.geomspace(1 / 24, 2**-20, 24), np.geomspace(2**-21, 2**-35, 15)]
_QUANTILE_FRACTIONS = np.r_[_TAIL_FRACTIONS, np.arange(1, 16) / 16, 1 - _TAIL_FRACTIONS]


class Residuals(NamedTuple):
    """Weighted statistics of label - offset. They are centred, because sums of squares cancel."""

    mean: float
    variance: float
    minimum: float
    maximum: float


class OffsetBin(NamedTuple):
    """The weighted means and the weight sum of rows with similar offsets."""

    offset: float
    label: float
    weight: float


def summarize_residuals(residuals: Floats, weights: Floats) -> Residuals:
    minimum, shares = float(residuals.min()), weights / weights.sum()
    mean = minimum + float((shares * (residuals - minimum)).sum())
    variance = float((shares * (residuals - mean) ** 2).sum())
    return Residuals(mean, variance, minimum, float(residuals.max()))


def merge_residuals(parts: Sequence[Residuals], weights: Sequence[float]) -> Residuals:
    minimum, weight_sum = min(part.minimum for part in parts), math.fsum(weights)
    pairs = [(part, weight / weight_sum) for part, weight in zip(parts, weights, strict=True)]
    mean = minimum + math.fsum(share * (part.mean - minimum) for part, share in pairs)
    variance = math.fsum(share * (part.variance + (part.mean - mean) ** 2) for part, share in pairs)
    return Residuals(mean, variance, minimum, max(part.maximum for part in parts))


def create_offset_bins(offsets: Floats, labels: Floats, weights: Floats) -> tuple[OffsetBin, ...]:
    """Cut each class at its own quantiles. With accurate offsets, its tail has most of the loss.

    Two classes never share a bin. Losses are convex, so that of the means is then a lower bound.
    A class's minimum and maximum have their own bins, so that bound is 0 only if the hinge loss is.
    """
    order = np.argsort(offsets, kind="stable")
    is_positive = 2 * labels[order] > labels.min() + labels.max()
    indices = np.zeros(len(offsets), np.int64)
    for class_index, rows in enumerate((order[~is_positive], order[is_positive])):
        if len(rows):
            sums = np.cumsum(weights[rows])
            edges = offsets[rows[np.searchsorted(sums, _QUANTILE_FRACTIONS * sums[-1])]]
            edges = np.union1d(edges, [offsets[rows[0]], np.nextafter(offsets[rows[-1]], -np.inf)])
            indices[rows] = 2 * np.searchsorted(edges, offsets[rows]) + class_index
    totals = np.bincount(indices, weights)
    is_used = totals > 0
    means = (
        np.bincount(indices, weights * values)[is_used] / totals[is_used]
        for values in (offsets, labels)
    )
    return tuple(map(OffsetBin, *(column.tolist() for column in (*means, totals[is_used]))))
