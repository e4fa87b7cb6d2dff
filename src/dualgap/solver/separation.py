"""Estimates the curvature of rows that their extreme entries alone can classify.

Such a row only constrains the weights, however large its entries are. With sentinels in several
columns, the constraints depend on which combinations of columns occur in each class. They form a
cone, and the ordinary rows limit the weights to an ellipsoid. A logarithmic barrier's Hessian at
the center of both describes how far the weights can move in each direction.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from dualgap.data.column_profile import compute_factor
from dualgap.data.row_sample import RowSample, estimate_typical_entries
from dualgap.data.summary import MIN_SENTINEL_VALUE
from dualgap.solver.arrays import Flags, Floats

# In typical distances from the column's center.
_MIN_EXTREME_DISTANCE = 32.0
_MIN_CLASS_RATIO = 1024.0
_MIN_SEPARATED_MARGIN = 8.0
# Heavy tails overstate a scale by less. They cost few rounds, and outliers lengthen the messages.
_MIN_SCALE_RATIO = 16.0
# The square root of the penalty on the weights of constant and duplicate columns.
_MIN_DEVIATION = 0.1
# A Newton step at most doubles the margin of a separable row.
_MAX_STEP_COUNT, _MIN_DECREMENT = 150, 1e-6
# Outliers count in S_j as their limit. So it is small, unless that would clip other rows severely.
_LIMIT_PER_SCALE, _MIN_LIMIT_SHARE = 3.0, 0.25
_MIN_OUTLIER_RATIO = 2.0
# The factor by which a column's range in one class must exceed the range that both classes have.
_MIN_RANGE_RATIO = 8.0


class Separation(NamedTuple):
    """moments holds the means and a root of the covariance, with rows weighted by curvature."""

    is_separable: Flags
    moments: Floats


def separate_rows(sample: RowSample, full_factor: Floats, fit_intercept: bool) -> Separation | None:
    """Return None unless full_factor, that of all rows, overstates a curvature severely."""
    if not len(sample.labels):
        return None
    centers, distances = estimate_typical_entries(sample.values)
    for label in np.unique(sample.labels):
        # The extreme entries of one class can outnumber the distinct ordinary entries.
        class_centers, class_distances = estimate_typical_entries(
            sample.values[sample.labels == label]
        )
        is_smaller = _MIN_CLASS_RATIO * (abs(class_centers) + class_distances) < distances
        centers[is_smaller], distances[is_smaller] = (
            class_centers[is_smaller],
            class_distances[is_smaller],
        )
    is_far = abs(sample.values - centers) > _MIN_EXTREME_DISTANCE * distances
    is_extreme = is_far @ (abs(sample.values).max(axis=0) > MIN_SENTINEL_VALUE)
    if not is_extreme.any():
        return None
    matrix = np.c_[np.ones(len(is_extreme)), sample.values]
    shares = sample.counts / sample.counts.sum()
    penalty = _MIN_DEVIATION * np.eye(len(centers) + 1)
    penalty[0, 1:] = _MIN_DEVIATION * centers
    roots = np.vstack([matrix[~is_extreme] * np.sqrt(shares[~is_extreme, None]), penalty])
    signs = np.where(sample.labels == sample.labels.max(), 1.0, -1.0)
    columns = slice(not fit_intercept, None)
    margins = np.zeros(len(matrix))
    margins[is_extreme] = _find_center(
        compute_factor(roots[:, columns]), (matrix * signs[:, None])[is_extreme, columns]
    )
    is_separable = margins > _MIN_SEPARATED_MARGIN
    if is_separable.all() or not is_separable.any():
        return None
    shares[is_separable] = (1 + margins[is_separable]) ** -2 / is_extreme.sum()
    factor = compute_factor(matrix * np.sqrt(shares[:, None]))
    ratios = full_factor @ np.linalg.inv(compute_factor(np.vstack([factor, penalty])))
    if np.linalg.norm(ratios, 2) < _MIN_SCALE_RATIO * abs(full_factor[0, 0]):
        return None
    moments = factor[:, 1:] / factor[0, 0]
    if not fit_intercept:
        # Workers do not see the constraint b' = m.w, so it would undo the steps of separable rows.
        # With means of 0, a pivot takes the role of the offsets.
        moments = np.vstack([np.zeros(len(centers)), moments])
    return Separation(is_separable, moments)


def choose_outlier_limits(entries: Floats, is_separable: Flags, scales: Floats) -> Floats:
    """Return each column's outlier_limit. entries are the sample's, in the solver's columns."""
    maxima = abs(entries[~is_separable]).max(axis=0)
    limits = np.maximum(_LIMIT_PER_SCALE * scales, _MIN_LIMIT_SHARE * maxima)
    has_outliers = abs(entries).max(axis=0) > _MIN_OUTLIER_RATIO * np.maximum(limits, maxima)
    return np.where(has_outliers, limits, 0.0)


def find_outlier_columns(ranges: Floats, fit_intercept: bool) -> Iterator[tuple[int, float, float]]:
    """Yield the index, the offset and the outlier_limit of each column that separates rows alone.

    This covers tables too wide for a sample, and columns whose extreme entries look typical.
    """
    for index, (minima, maxima) in enumerate(ranges.T.tolist() if len(ranges) == 2 else ()):
        lower, upper = max(minima), min(maxima)
        width = max(1.0, abs(upper - lower))
        center = (lower + upper) / 2 if abs(lower + upper) > width else 0.0
        if not fit_intercept:
            width = max(width, 2 * abs(center))  # The constraint b' = m.w keeps the weight small.
        # A positive weight misclassifies the first extreme, and a negative weight the second.
        extremes = [max(maxima[label] - center, center - minima[1 - label]) for label in (0, 1)]
        limit = max(width, min(extremes))
        is_sentinel = max(*maxima, -min(minima)) > MIN_SENTINEL_VALUE
        if is_sentinel and max(extremes) > _MIN_RANGE_RATIO * limit:
            yield index, center, limit


def _find_center(root: Floats, constraints: Floats) -> Floats:
    """Minimize |root w|^2 / 2 plus the mean barrier, and return the margins constraints w."""
    root = root * np.sqrt(len(constraints))
    weights = np.zeros(len(root))

    def compute_objective(weights: Floats) -> float:
        # The barrier continues as a parabola below 0, so that any start is feasible.
        margins = constraints @ weights
        barriers = (1 - np.minimum(margins, 0)) ** 2 / 2 - np.log1p(np.maximum(margins, 0))
        return float(np.linalg.norm(root @ weights) ** 2 / 2 + barriers.sum())

    for _ in range(_MAX_STEP_COUNT):
        margins = constraints @ weights
        matrix = np.vstack([root, constraints / (1 + np.maximum(margins, 0))[:, None]])
        residuals = np.append(-root @ weights, 1 - np.minimum(margins, 0))
        table = compute_factor(np.c_[matrix, residuals])[:-1]
        step, decrement = np.linalg.solve(table[:, :-1], table[:, -1]), table[:, -1] @ table[:, -1]
        objective = compute_objective(weights)
        while decrement > _MIN_DECREMENT and not compute_objective(weights + step) < objective:
            step, decrement = step / 2, decrement / 2
        if decrement <= _MIN_DECREMENT:
            break
        weights += step
    return constraints @ weights
