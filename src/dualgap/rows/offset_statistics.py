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
# The rounding error of a mean label must not give weight to the other class.
_FRACTION_DECIMAL_COUNT = 12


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
    minimum, fractions = float(residuals.min()), weights / weights.sum()
    mean = minimum + float((fractions * (residuals - minimum)).sum())
    variance = float((fractions * (residuals - mean) ** 2).sum())
    return Residuals(mean, variance, minimum, float(residuals.max()))


def merge_residuals(parts: Sequence[Residuals], weights: Sequence[float]) -> Residuals:
    minimum, weight_sum = min(part.minimum for part in parts), math.fsum(weights)
    pairs = [(part, weight / weight_sum) for part, weight in zip(parts, weights, strict=True)]
    mean = minimum + math.fsum(fraction * (part.mean - minimum) for part, fraction in pairs)
    variance = math.fsum(
        fraction * (part.variance + (part.mean - mean) ** 2) for part, fraction in pairs
    )
    return Residuals(mean, variance, minimum, max(part.maximum for part in parts))


def create_offset_bins(offsets: Floats, labels: Floats, weights: Floats) -> tuple[OffsetBin, ...]:
    """Cut each class at its own quantiles. With accurate offsets, its tail has most of the loss.

    Each row's weight is split between the smallest and the largest label, which is exact because
    losses are linear in a rate. Every bin thus has one label, even if the rows are rates or mixed
    bins. Losses are convex in the offset, so that of the bins' means is then a lower bound.
    """
    order = np.argsort(offsets, kind="stable")
    offsets, labels, weights = offsets[order], labels[order], weights[order]
    min_label, max_label = float(labels.min()), float(labels.max())
    fractions = np.round(
        (labels - min_label) / (max_label - min_label or 1), _FRACTION_DECIMAL_COUNT
    )
    return (
        *_create_class_bins(offsets, min_label, weights * (1 - fractions)),
        *_create_class_bins(offsets, max_label, weights * fractions),
    )


def _create_class_bins(offsets: Floats, label: float, weights: Floats) -> list[OffsetBin]:
    """offsets ascends. Both extremes get their own bins: they decide whether a hinge loss is 0."""
    offsets, weights = offsets[weights > 0], weights[weights > 0]
    if not len(offsets):
        return []
    sums = np.cumsum(weights)
    edges = offsets[np.searchsorted(sums, _QUANTILE_FRACTIONS * sums[-1])]
    edges = np.union1d(edges, [offsets[0], np.nextafter(offsets[-1], -np.inf)])
    indices = np.searchsorted(edges, offsets)
    totals = (np.bincount(indices, values).tolist() for values in (weights * offsets, weights))
    return [
        OffsetBin(offset_sum / weight, label, weight)
        for offset_sum, weight in zip(*totals, strict=True)
        if weight
    ]
