"""loss(m) = y max(0, 1 - m) + (1 - y) max(0, 1 + m), and -loss*(-a) = min(2y - a, 2 - 2y + a)."""

import math

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.losses.classification import ClassificationLoss

CODE = 1
# The loss has no second derivative, so this only sets the scale of the solver's constants.
_CURVATURE = 0.3


class HingeLoss(ClassificationLoss):
    name, code, is_smooth = "hinge", CODE, False

    def evaluate_positive_rows(self, margins: Floats) -> tuple[Floats, Floats]:
        return np.maximum(0, 1 - margins), np.heaviside(1 - margins, 0)

    def fit_mean_label(self, mean_label: float, has_intercept: bool) -> tuple[float, float, float]:
        if not has_intercept:
            return 0.0, 1.0, _CURVATURE
        return math.copysign(1.0, mean_label - 0.5), 2 * min(mean_label, 1 - mean_label), _CURVATURE

    def compute_starting_margin(self, mean_label: float) -> float:
        return 0.0


@compile_kernel(forceinline=True)
def compute_loss(margin: float, label: float) -> float:
    return label * max(0.0, 1.0 - margin) + (1.0 - label) * max(0.0, 1.0 + margin)


@compile_kernel(forceinline=True)
def compute_derivatives(margin: float, label: float) -> tuple[float, float]:
    return (1.0 - label) * (margin > -1.0) - label * (margin < 1.0), 0.0


@compile_kernel(forceinline=True)
def compute_dual_term(dual: float, label: float) -> float:
    return min(2.0 * label - dual, 2.0 * (1.0 - label) + dual)


@compile_kernel(forceinline=True)
def compute_coordinate_step(dual: float, label: float, margin: float, curvature: float) -> float:
    inverse = 1.0 / max(curvature, 1e-100)
    step = min((1.0 - margin) * inverse, max((-1.0 - margin) * inverse, 2 * label - 1 - dual))
    return min(label - dual, max(label - 1.0 - dual, step))


@compile_kernel(forceinline=True)
def estimate_rounding_residual(dual: float, label: float, margin: float) -> float:
    return compute_loss(margin, label) - compute_dual_term(dual, label) + dual * margin
