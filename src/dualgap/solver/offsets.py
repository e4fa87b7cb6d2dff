"""Chooses the change of variables of centering.py, and the columns of large_columns.py.

Only factor and the maxima must be true bounds. The other choices affect the number of rounds.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from dualgap.data.column_profile import compute_factor, decode_profile, get_sample
from dualgap.data.objective import Objective
from dualgap.data.summary import MIN_LARGE_VALUE, DenseColumn, RowSummary
from dualgap.solver.arrays import Floats
from dualgap.solver.fixed_point import floor_to_power_of_two
from dualgap.solver.separation import choose_outlier_limits, find_outlier_columns, separate_rows

# (feature index, offset), by ascending index.
Offsets = tuple[tuple[int, float], ...]

_MAX_PIVOT_COUNT = 64
# The candidates for pivots. Planning takes time cubic in their number.
_MAX_BASIS_SIZE = 128
# In standard deviations: the mean beyond which a column is centered, and the distance from the
# previous offset that a warm start accepts.
_MIN_CENTERED_MEAN, _MAX_WARM_DISTANCE = 3.0, 10.0
# Smaller means, from one deviation, are centered too if their squares sum to more than this.
_MAX_SQUARED_MEAN_SUM = 27.0
# A constant column must not become 0, because its rho_j would vanish.
_RESIDUAL_MEAN = 2.0**-10
# Without an intercept, a constant column takes its role. This share of the value must remain, so
# that the grid of its weight is fine enough.
_CONSTANT_RESIDUAL_SHARE = 2.0**-22
# A column is reduced if its pivots leave at most this share of its standard deviation.
_MAX_RESIDUAL_SHARE = 0.25
# Workers apply the penalty to a pivot as to any column, so its curvature must be far larger.
_MIN_PIVOT_DEVIATION, _MIN_PIVOT_PENALTY_RATIO = 32.0, 1e4
_TIE_EXPONENT = 0.05
# The usual and the largest relative error of a column of a profile's factor.
_PROFILE_ERROR, _MAX_PROFILE_ERROR = 2.0**-44, 2.0**-26
# A residual can be as small as the rounding errors of the imported values, so a reduced column
# also loses the terms down to this share of _PROFILE_ERROR.
_RESIDUAL_ERROR_SHARE = 2.0**-8


class LargeColumn(NamedTuple):
    """scale is a typical transformed entry. factor brings all entries into the ordinary range.

    pivots lists (feature, coefficient) of the original columns that are subtracted from this one.
    outlier_limit, unless 0, is the magnitude beyond which an entry is an outlier; see outliers.py.
    term_sum, unless 0, bounds the terms that cancel in an entry. Otherwise factor covers them too.
    """

    feature: int
    scale: float
    factor: float
    pivots: tuple[tuple[int, float], ...] = ()
    outlier_limit: float = 0.0
    term_sum: float = 0.0


class ColumnPlan(NamedTuple):
    """Both maxima bound transformed entries. max_ordinary_value omits large_columns."""

    offsets: Offsets
    large_columns: tuple[LargeColumn, ...]
    max_ordinary_value: float
    max_value: float


def choose_offsets(columns: Sequence[DenseColumn], previous: Offsets | None) -> Offsets:
    """Return previous, the offsets of the warm-start job, if they still suit the columns."""
    if previous is not None and _are_offsets_usable(dict(previous), columns):
        return previous
    # The means of all columns add up to one direction, whose curvature limits every step.
    squared_mean_sum = sum(
        (column.mean / column.deviation) ** 2
        for column in columns
        if column.deviation < abs(column.mean) <= _MIN_CENTERED_MEAN * column.deviation
    )
    min_mean = 1.0 if squared_mean_sum > _MAX_SQUARED_MEAN_SUM else _MIN_CENTERED_MEAN
    return tuple(
        (column.feature, _compute_offset(column))
        for column in columns
        if abs(column.mean) > min_mean * column.deviation
    )


def needs_virtual_rows(summary: RowSummary, fit_intercept: bool) -> bool:
    offsets = choose_offsets(summary.dense_columns, None)
    objectives = (Objective(loss, 0.0, 0.0, fit_intercept) for loss in ("squared", "logistic"))
    return any(
        any(column.pivots for column in plan.large_columns) or (plan.offsets and not fit_intercept)
        for plan in (plan_columns(summary, offsets, objective, True, 1) for objective in objectives)
    )


def plan_columns(
    summary: RowSummary,
    offsets: Offsets,
    objective: Objective,
    is_anchored: bool,
    shard_count: int,
    previous_offsets: Offsets = (),
) -> ColumnPlan:
    features = [feature for feature, _ in summary.large_columns]
    maxima = np.array([value for _, value in summary.large_columns])
    other_offsets = dict(offsets)
    shifts = np.array([other_offsets.pop(feature, 0.0) for feature in features])
    scales, bounds, limits = maxima, maxima + abs(shifts), np.zeros(len(features))
    coefficients, term_sums = np.zeros((len(features), len(features))), np.zeros(len(features))
    if summary.profile is not None:
        factor, ranges = decode_profile(summary)
        sample, can_saturate = get_sample(summary), is_anchored and objective.loss != "squared"
        separation = (
            separate_rows(sample, factor, objective.fit_intercept) if can_saturate else None
        )
        # Row 0 holds the means. The other rows are a root of the covariance.
        moments = factor[:, 1:] / factor[0, 0]
        if separation:
            moments = separation.moments
            previous_shifts = [dict(previous_offsets).get(feature, 0.0) for feature in features]
            shifts = _select_offsets(moments, [shifts, np.array(previous_shifts)])
            shifts *= objective.fit_intercept
        if is_anchored and shard_count == 1:
            coefficients = _choose_coefficients(moments, objective.l2)
        shifts, scales = _center_columns(moments, coefficients, shifts, objective.fit_intercept)
        if separation:
            entries = sample.values - sample.values @ coefficients - shifts
            limits = choose_outlier_limits(entries, separation.is_separable, scales)
        elif can_saturate:
            outliers = list(find_outlier_columns(ranges, objective.fit_intercept))
            # Unlike a sentinel, a heavy tail leaves the scale within the range of both classes.
            is_severe = any(scales[index] > limit for index, _, limit in outliers)
            for index, shift, limit in outliers if is_severe else ():
                can_center = objective.fit_intercept or shard_count == 1 or not shift
                if can_center and not coefficients[:, index].any():
                    shifts[index], limits[index], scales[index] = shift, limit, max(1.0, limit / 4)
        bounds = np.where(
            coefficients.any(axis=0),
            maxima + 2 * maxima @ abs(coefficients) + abs(shifts),
            abs(ranges - shifts).max(axis=(0, 1)) + summary.max_unlisted_value,
        )
        if not (separation or limits.any()):
            term_sums = bounds * coefficients.any(axis=0)
            # No entry exceeds its column's norm. The profile replaces an unlisted value by 0 or a
            # mean, so its error is at most 2 * max_unlisted_value.
            norms = abs(factor[0, 0]) * (scales + _MAX_PROFILE_ERROR * bounds)
            norms += summary.max_unlisted_value * (1 + abs(coefficients).sum(axis=0))
            bounds = np.where(term_sums, np.minimum(bounds, 2 * norms), bounds)
    if not (maxima.max(initial=0.0) > MIN_LARGE_VALUE or coefficients.any() or limits.any()):
        max_value = summary.max_absolute_value + max(map(abs, dict(offsets).values()), default=0.0)
        return ColumnPlan(offsets, (), max_value, max_value)
    max_ordinary_value = summary.max_unlisted_value + max(map(abs, [0.0, *other_offsets.values()]))
    columns = tuple(
        LargeColumn(
            feature,
            scale,
            floor_to_power_of_two(min(1.0, max_ordinary_value / bound)),
            tuple(pivot for pivot in zip(features, column, strict=True) if pivot[1]),
            limit,
            term_sum,
        )
        for feature, scale, bound, column, limit, term_sum in zip(
            features,
            scales.tolist(),
            bounds.tolist(),
            coefficients.T.tolist(),
            limits.tolist(),
            term_sums.tolist(),
            strict=True,
        )
    )
    all_offsets = sorted([*other_offsets.items(), *zip(features, shifts.tolist(), strict=True)])
    offsets = tuple((feature, offset) for feature, offset in all_offsets if offset)
    return ColumnPlan(
        offsets, columns, max_ordinary_value, max(max_ordinary_value, *bounds.tolist())
    )


def _select_offsets(moments: Floats, candidates: Sequence[Floats]) -> Floats:
    """Return each column's last candidate within a deviation of its mean, or else that mean."""
    offsets: Floats = moments[0] - _RESIDUAL_MEAN
    max_distances = np.linalg.norm(moments[1:], axis=0) + 2 * _RESIDUAL_MEAN
    for candidate in candidates:
        offsets = np.where(abs(moments[0] - candidate) <= max_distances, candidate, offsets)
    return offsets


def _center_columns(
    moments: Floats, coefficients: Floats, offsets: Floats, fit_intercept: bool
) -> tuple[Floats, Floats]:
    """Return the offsets and the scales of the transformed columns."""
    sizes = np.linalg.norm(moments, axis=0)
    errors = _PROFILE_ERROR * (sizes + sizes @ abs(coefficients))
    moments = moments - moments @ coefficients
    means, deviations = moments[0], np.linalg.norm(moments[1:], axis=0)
    reduced_offsets = means * (abs(means) > deviations + _RESIDUAL_ERROR_SHARE * errors)
    offsets = np.where(coefficients.any(axis=0), reduced_offsets, offsets)
    if not fit_intercept:
        offsets *= 1 - _CONSTANT_RESIDUAL_SHARE * (deviations < errors)
    return offsets, np.maximum(1.0, np.hypot(means - offsets, deviations))


def _choose_coefficients(moments: Floats, l2: float) -> Floats:
    """Return C such that the columns of X - X C are not nearly collinear.

    This is Gram-Schmidt without the terms that explain little. It starts with the columns that
    the others explain best, because those add the least noise to their reduced columns.
    """
    roots, identity = moments[1:], np.eye(moments.shape[1])
    deviations = np.linalg.norm(roots, axis=0)
    errors = _PROFILE_ERROR * np.maximum(1.0, np.linalg.norm(moments, axis=0))
    min_deviation = max(_MIN_PIVOT_DEVIATION, math.sqrt(_MIN_PIVOT_PENALTY_RATIO * l2))
    factor = compute_factor(np.vstack([roots, np.diag(errors)]) / (deviations + errors))
    # Two columns explain each other equally well. The larger sentinel then has less relative noise.
    scores = np.linalg.norm(np.linalg.inv(factor), axis=1) * deviations**_TIE_EXPONENT
    order = np.argsort(-scores, kind="stable")
    residuals = abs(compute_factor(roots[:, order]).diagonal())
    transform = identity.copy()
    basis: list[int] = []
    fit_column = None
    for index, residual in zip(order.tolist(), residuals, strict=True):
        max_residual = _MAX_RESIDUAL_SHARE * deviations[index] - errors[index]
        if basis and residual < max_residual:
            vectors = transform[:, basis]
            fit_column = fit_column or _create_column_fitter(roots @ vectors)
            terms = fit_column(roots[:, index], _RESIDUAL_ERROR_SHARE * errors[index])
            transform[:, index] -= vectors @ terms
            pivot_count = np.count_nonzero((transform != identity).any(axis=1))
            deviation = np.linalg.norm(roots @ transform[:, index])
            if deviation > max_residual or pivot_count > _MAX_PIVOT_COUNT:
                transform[:, index] = identity[index]
        vector = transform[:, index]
        is_resolved = np.linalg.norm(roots @ vector) > max(min_deviation, errors @ abs(vector))
        if is_resolved and len(basis) < _MAX_BASIS_SIZE:
            basis.append(index)
            fit_column = None
    return identity - transform


def _create_column_fitter(basis: Floats) -> Callable[[Floats, float], Floats]:
    norms = np.linalg.norm(basis, axis=0)
    basis = basis / norms
    return partial(_fit_column, basis, np.linalg.pinv(basis), norms)


def _fit_column(
    basis: Floats, inverse: Floats, norms: Floats, column: Floats, error: float
) -> Floats:
    """Return sparse least-squares coefficients of few bits, which keeps exact relations."""
    terms = inverse @ column
    residual = max(error, float(np.linalg.norm(column - basis @ terms)))
    is_selected = abs(terms) > residual
    terms *= is_selected
    terms[is_selected] = np.linalg.lstsq(basis[:, is_selected], column)[0]
    spacings = 2.0 ** np.floor(np.log2(residual / (16 * norms)))
    coefficients: Floats = np.rint(terms / (norms * spacings)) * spacings
    return coefficients


def _compute_offset(column: DenseColumn) -> float:
    return column.mean - _RESIDUAL_MEAN * math.copysign(min(1.0, abs(column.mean)), column.mean)


def _are_offsets_usable(offsets: dict[int, float], columns: Sequence[DenseColumn]) -> bool:
    return offsets.keys() <= {column.feature for column in columns} and all(
        abs(_compute_offset(column) - offsets.get(column.feature, 0.0))
        <= _MAX_WARM_DISTANCE * column.deviation
        for column in columns
    )
