"""loss(m) = (m - y)^2 / 2, and -loss*(-a) = a y - a^2 / 2. Every dual a is feasible."""

import math

import numpy as np

from dualgap.rows.summary import RowSummary, get_residuals
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.fixed_point import EPSILON
from dualgap.solver.losses.definition import ClassLabels, ConstantModel, LossDefinition
from dualgap.solver.parameters import DualRepair

CODE = 2
# Duals are clipped at this multiple of the largest residual, which rules out overflow. Any clipped
# dual is still feasible, so the limit cannot make a certificate false.
MAX_RESIDUAL_RATIO = 2048.0


class SquaredLoss(LossDefinition):
    name, code, is_quadratic, row_error = "squared", CODE, True, 0

    def find_class_labels(self, summary: RowSummary) -> None:
        return None

    def fit_constant_model(
        self, summary: RowSummary, class_labels: ClassLabels | None, has_intercept: bool
    ) -> ConstantModel:
        mean, variance, minimum, maximum = get_residuals(summary)
        variance = min(variance, (maximum - minimum) ** 2 / 4)
        margin, loss = (mean, variance / 2) if has_intercept else (0.0, (variance + mean**2) / 2)
        return ConstantModel(mean, margin, max(loss, 5e-16 * margin**2, 5e-101), 1.0, loss)

    def compute_starting_margin(self, mean_label: float) -> float:
        return mean_label

    def bound_duals(self, summary: RowSummary, constant_margin: float) -> tuple[float, float]:
        """Base margins are subtracted from the labels, and only the rounding error remains."""
        _, _, minimum, maximum = get_residuals(summary)
        deviation = max(maximum - constant_margin, constant_margin - minimum)
        max_base_margin = min(summary.max_base_margin, EPSILON * max(maximum, -minimum))
        return MAX_RESIDUAL_RATIO * max(deviation + max_base_margin, 1e-100), max_base_margin

    def estimate_slope(self, mean_loss: float) -> float:
        return math.sqrt(2 * mean_loss)

    def choose_intercept_repair(
        self, dual_sum: float, upper_sum: float, lower_sum: float
    ) -> DualRepair:
        return DualRepair(1.0, -dual_sum / upper_sum, 0.0) if dual_sum else DualRepair()

    def bound_repairable_sum(self, upper_sum: float, lower_sum: float) -> float:
        return upper_sum


@compile_kernel(forceinline=True)
def compute_loss(margin: float, label: float) -> float:
    return 0.5 * (margin - label) ** 2


@compile_kernel(forceinline=True)
def compute_derivatives(margin: float, label: float) -> tuple[float, float]:
    return margin - label, 1.0


@compile_kernel(forceinline=True)
def compute_dual_term(dual: float, label: float) -> float:
    return dual * label - 0.5 * dual * dual


@compile_kernel(forceinline=True)
def bound_dual_term(dual_bound: float, label: float) -> float:
    """Bound the magnitudes of both products, which may cancel."""
    return dual_bound * (abs(label) + dual_bound)


@compile_kernel(forceinline=True)
def compute_row_residual(dual: float, label: float, margin: float) -> float:
    """The terms of the general formula cancel, which hides a small residual if label is large."""
    return compute_loss(dual, -(margin - label))


@compile_kernel(forceinline=True)
def compute_dual_limits(scaled_weight: float) -> tuple[float, float]:
    return -np.floor(scaled_weight), np.floor(scaled_weight)


@compile_kernel(forceinline=True)
def compute_coordinate_step(matching_margin: float, margin: float, curvature: float) -> float:
    return (matching_margin - margin) / (1.0 + curvature)


@compile_kernel(forceinline=True)
def estimate_rounding_residual(curvature: float, error: float) -> float:
    return 0.5 * (error * (1.0 + curvature)) ** 2
