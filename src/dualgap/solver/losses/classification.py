"""What the classification losses share: the labels, the dual domain and its repair.

A label y is the row's fraction of positives: 0, 1 or a rate between them. A dual a is feasible if
y - 1 <= a <= y.
"""

import abc

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.rows.summary import RowSummary, get_offset_bins
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.kernels.fixed_point import EPSILON
from dualgap.solver.losses.definition import ClassLabels, ConstantModel, LossDefinition
from dualgap.solver.parameters import DualRepair

# The logit of the smallest mean label that a job distinguishes from 0.
_MAX_LOGIT = 230.0
_BISECTION_STEP_COUNT = 200
# Keeps the limits of a rate inside the feasible interval, in spite of rounding errors.
_RATE_LIMIT_FACTOR = 1 - 2.0**-50


class ClassificationLoss(LossDefinition):
    # The entropy's slope reaches log(1 / EPSILON) = 36 near its ends.
    row_error = 256

    @abc.abstractmethod
    def evaluate_positive_rows(self, margins: Floats) -> tuple[Floats, Floats]:
        """Return the loss and its negated derivative for the label 1."""

    @abc.abstractmethod
    def fit_mean_label(self, mean_label: float, has_intercept: bool) -> tuple[float, float, float]:
        """Return the margin, the loss and the curvature of ConstantModel without base margins."""

    def find_class_labels(self, summary: RowSummary) -> ClassLabels:
        """Weighted labels in [0, 1] are rates, which stand for a positive and a negative row."""
        labels = [label for label, _ in summary.label_weights]
        has_rates = 0 <= summary.min_label <= summary.max_label <= 1 and not {*labels} <= {0, 1}
        if has_rates and (summary.max_weight, summary.weight_sum) != (1, summary.row_count):
            return 0.0, 1.0
        if len(labels) == 2:
            return labels[0], labels[1]
        listing = ", ".join(f"{label:g}" for label in labels)
        cause = f"the rows have at least 3 ({listing}); use --loss squared for real-valued labels"
        if len(labels) == 1:
            cause = f"every row has label {listing} (only one class)"
        elif has_rates:
            cause += ", or --weight-column with the number of trials for rates"
        raise InvalidInputError(f"loss {self.name!r} needs exactly 2 distinct labels, but {cause}")

    def fit_constant_model(
        self, summary: RowSummary, class_labels: ClassLabels | None, has_intercept: bool
    ) -> ConstantModel:
        negative, positive = class_labels = class_labels or self.find_class_labels(summary)
        mean_label = (summary.label_sum / summary.weight_sum - negative) / (positive - negative)
        if len(summary.label_weights) == 2 and summary.label_weights[1][0] == positive:
            mean_label = max(mean_label, summary.label_weights[1][1] / summary.weight_sum)
        clipped_label = min(1 - EPSILON, max(1e-100, mean_label))
        margin, loss, curvature = self.fit_mean_label(clipped_label, has_intercept)
        intercept, loss_with_offsets = self._fit_offset_bins(summary, class_labels, has_intercept)
        margin = intercept if summary.max_base_margin else margin
        return ConstantModel(mean_label, margin, loss, curvature, loss_with_offsets)

    def _fit_offset_bins(
        self, summary: RowSummary, class_labels: ClassLabels, has_intercept: bool
    ) -> tuple[float, float]:
        """Return the intercept and the mean loss, with the mean offset of each bin."""
        offsets, labels, weights = np.array(get_offset_bins(summary)).T
        fractions = np.clip((labels - class_labels[0]) / (class_labels[1] - class_labels[0]), 0, 1)
        signs = np.array([[-1.0], [1.0]])
        class_weights = np.array([1 - fractions, fractions]) * (weights / weights.sum())

        def compute_loss_and_slope(intercept: float) -> tuple[float, float]:
            losses, slopes = self.evaluate_positive_rows(signs * (offsets + intercept))
            slope = -float((class_weights * signs * slopes).sum())
            return float((class_weights * losses).sum()), slope

        lower, upper = -offsets.max() - _MAX_LOGIT, -offsets.min() + _MAX_LOGIT
        intercept = 0.0
        for _ in range(_BISECTION_STEP_COUNT * has_intercept):
            if not (slope := compute_loss_and_slope(intercept)[1]):
                break
            lower, upper = (lower, intercept) if slope > 0 else (intercept, upper)
            intercept = float(lower + upper) / 2
        return intercept, compute_loss_and_slope(intercept)[0]

    def bound_duals(self, summary: RowSummary, constant_margin: float) -> tuple[float, float]:
        return 1.0, summary.max_base_margin

    def estimate_slope(self, mean_loss: float) -> float:
        return 1.0

    def choose_intercept_repair(
        self, dual_sum: float, upper_sum: float, lower_sum: float
    ) -> DualRepair:
        """A convex combination with the feasible point that has all duals at one of the limits."""
        if dual_sum == 0:
            return DualRepair()
        if dual_sum > 0:
            fraction = dual_sum / (dual_sum + lower_sum)
            return DualRepair(1 - fraction, 0.0, fraction)
        fraction = dual_sum / (dual_sum - upper_sum)
        return DualRepair(1 - fraction, fraction, 0.0)

    def bound_repairable_sum(self, upper_sum: float, lower_sum: float) -> float:
        return min(upper_sum, lower_sum)


@compile_kernel(forceinline=True)
def compute_dual_limits(label: float, scaled_weight: float) -> tuple[float, float]:
    scaled_weight *= _RATE_LIMIT_FACTOR if label * (1.0 - label) > 0.0 else 1.0
    return -np.floor(scaled_weight * (1.0 - label)), np.floor(scaled_weight * label)


@compile_kernel(forceinline=True)
def compute_dual_slack(dual: float, label: float) -> float:
    return max(0.0, (label - dual) * ((1.0 - label) + dual))
