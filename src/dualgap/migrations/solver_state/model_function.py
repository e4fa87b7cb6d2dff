"""The weight of each column as a function of v, the anchor's center and the column statistics."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.migrations.solver_state.records import Problem, ProximalParameters

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
_ONE_BITS, _EXPONENT_MASK = 1023 << 52, 0x7FF << 52
_CODE_SHIFT = 39


class Columns(NamedTuple):
    """One element per column.

    dual_aggregate is v, and spacing is that of the weight's grid, or 0.
    """

    dual_aggregate: Floats
    center: Floats
    rho: Floats
    strength: Floats
    l1: Floats
    threshold: Floats
    spacing: Floats

    def select_elements(self, elements: Integers) -> "Columns":
        return Columns(*(array[elements] for array in self))

    def compute_exact_weights(self, added_aggregate: Floats | float = -0.0) -> Floats:
        total = self.dual_aggregate + added_aggregate + self.rho * self.center
        return _apply_soft_threshold(total, self.l1) / self.strength

    def compute_quantized_weights(self) -> Floats:
        weights, threshold, spacing = self.compute_exact_weights(), self.threshold, self.spacing
        inner = _clip((self.dual_aggregate + self.rho * self.center) / self.strength, threshold)
        exact = np.where(weights == 0, inner, weights + np.copysign(threshold, weights))
        indices = _clip(np.rint(exact / np.where(spacing == 0, 1.0, spacing)), 2.0**61)
        points = np.where(spacing == 0, exact, indices.astype(np.int64) * spacing)
        is_rounded_outward = (weights == 0) & (abs(points) > threshold)
        points = np.where(is_rounded_outward, points - np.copysign(spacing, points), points)
        return _apply_soft_threshold(points, threshold)


def compute_codes(
    problem: Problem, statistics: Floats, marked: Integers
) -> tuple[Integers, Floats]:
    """Return each column's sum of squares in 24 bits, and the exponent of its mean square."""
    positive_sums, negative_sums, square_sums, weight_sums = statistics
    if problem.objective.fit_intercept:
        dense = np.flatnonzero((2 * weight_sums > problem.weight_sum) & (square_sums > 0))
        sums = positive_sums[dense] + negative_sums[dense]
        means = sums / (problem.dual_unit * problem.limit_scale * problem.weight_sum)
        fractions = 1 - means * means / (square_sums[dense] / problem.weight_sum)
        limited_fractions = np.maximum(fractions, problem.min_variance_fraction)
        weight_sums[dense] /= np.where(
            (fractions > 1e-6) & (fractions < 0.1), limited_fractions, 1.0
        )
    mean_squares = np.ones(len(square_sums))
    np.divide(square_sums, weight_sums, out=mean_squares, where=weight_sums > 0)
    codes = (square_sums.view(np.int64) + (1 << _CODE_SHIFT) - 1) >> _CODE_SHIFT
    if problem.min_offset_fraction:
        codes += codes & 1
        codes[marked] += 1
    return codes, np.clip(np.frexp(0.75 * mean_squares)[1], -128, 127).astype(float)


def create_columns(
    proximal: ProximalParameters,
    has_intercept: bool,
    codes: Integers,
    magnitudes: Floats,
    dual_aggregate: Floats,
    center: Floats,
) -> Columns:
    hessians = np.maximum(proximal.curvature * (codes << _CODE_SHIFT).view(float), 1e-100)
    clipped = _clip(magnitudes, proximal.magnitude_range)
    logarithms = proximal.rho_exponent * (hessians.view(np.int64) - _ONE_BITS) + 2.0**52 * (
        proximal.magnitude_exponent * clipped
        + (1.0 - proximal.rho_exponent) * (magnitudes - clipped)
    )
    rho = proximal.rho_scale * (_ONE_BITS + logarithms.astype(np.int64)).view(float)
    rho += proximal.hessian_fraction * hessians
    rho = np.maximum(rho, proximal.min_marked_fraction * hessians * (codes & 1))
    margins = proximal.norm_margin * np.sqrt(hessians) + proximal.l1_margin * np.sqrt(rho)
    l1, l2 = proximal.l1 - np.minimum(0.5 * proximal.l1, margins), np.full(len(rho), proximal.l2)
    if has_intercept:
        rho[0] = max(rho[0] * proximal.intercept_factor, proximal.min_intercept_rho)
        l1[0] = l2[0] = 0.0
    strength, root = l2 + rho, np.sqrt(hessians + l2)
    threshold = np.minimum(l1 / strength, np.finfo(np.float32).max).astype(np.float32).astype(float)
    spacing = np.minimum(proximal.primal_resolution / root, proximal.dual_resolution / strength)
    spacing = np.maximum(spacing, threshold * 2.0**-56 * (spacing > 0))
    spacing = np.maximum(spacing, proximal.min_resolution / root)
    spacing = (spacing.view(np.int64) & _EXPONENT_MASK).view(float)
    return Columns(dual_aggregate, center, rho, strength, l1, threshold, spacing)


def solve_constraint(columns: Columns, coefficients: Floats) -> float:
    """Return the dual that makes coefficients.weights zero, by bisecting its bits."""

    def compute_margin(dual: float) -> float:
        products = coefficients * columns.compute_exact_weights(dual * coefficients)
        return float(products.cumsum()[-1])  # Unlike sum, cumsum adds in order.

    sign = -1.0 if compute_margin(0.0) > 0 else 1.0
    lower, upper = 0, _EXPONENT_MASK
    while upper - lower > 1:
        middle = (lower + upper) // 2
        is_below = sign * compute_margin(sign * float(np.int64(middle).view(float))) < 0
        lower, upper = (middle, upper) if is_below else (lower, middle)
    return sign * float(np.int64(lower).view(float))


def _clip(values: Floats, limits: Any) -> Floats:
    """Unlike np.clip, this defines the sign of a zero: a tie returns the limit."""
    values = np.where(values > -limits, values, -limits)
    return np.where(values < limits, values, limits)


def _apply_soft_threshold(values: Floats, thresholds: Floats) -> Floats:
    return values - _clip(values, thresholds)
