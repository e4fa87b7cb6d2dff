"""Selects a loss by its name, or in a kernel by its code. Each kernel is for a row of weight 1."""

from dualgap.model.losses import Loss
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.losses import classification, hinge, logistic, squared
from dualgap.solver.losses.definition import LossDefinition

LOSS_DEFINITIONS: dict[Loss, LossDefinition] = {
    loss.name: loss for loss in (logistic.LogisticLoss(), hinge.HingeLoss(), squared.SquaredLoss())
}


@compile_kernel(forceinline=True)
def compute_loss(loss: int, margin: float, label: float) -> float:
    if loss == squared.CODE:
        return squared.compute_loss(margin, label)
    if loss == hinge.CODE:
        return hinge.compute_loss(margin, label)
    return logistic.compute_loss(margin, label)


@compile_kernel(forceinline=True)
def compute_derivatives(loss: int, margin: float, label: float) -> tuple[float, float]:
    """Return the first and second derivatives. The negated first is the dual that fits margin."""
    if loss == squared.CODE:
        return squared.compute_derivatives(margin, label)
    if loss == hinge.CODE:
        return hinge.compute_derivatives(margin, label)
    return logistic.compute_derivatives(margin, label)


@compile_kernel(forceinline=True)
def compute_dual_term(loss: int, dual: float, label: float) -> float:
    """Return -loss*(-dual)."""
    if loss == squared.CODE:
        return squared.compute_dual_term(dual, label)
    if loss == hinge.CODE:
        return hinge.compute_dual_term(dual, label)
    return logistic.compute_dual_term(dual, label)


@compile_kernel(forceinline=True)
def bound_dual_term(loss: int, term: float, dual_bound: float, label: float) -> float:
    """Return the magnitude to which the rounding error of a computed dual term is relative."""
    return squared.bound_dual_term(dual_bound, label) if loss == squared.CODE else abs(term)


@compile_kernel(forceinline=True)
def bound_slope(loss: int, derivative: float) -> float:
    """Return the factor, up to its sign, by which an error of the margin changes the loss."""
    return derivative if loss == squared.CODE else 1.0


@compile_kernel(forceinline=True)
def compute_row_residual(
    loss: int, dual: float, label: float, margin: float, loss_value: float, dual_term: float
) -> float:
    """Return loss(margin) + loss*(-dual) + dual * margin, given its first two terms."""
    if loss == squared.CODE:
        return squared.compute_row_residual(dual, label, margin)
    return loss_value - dual_term + dual * margin


@compile_kernel(forceinline=True)
def compute_dual_limits(loss: int, label: float, scaled_weight: float) -> tuple[float, float]:
    """Return the smallest and the largest integer dual, given weight * Problem.limit_scale."""
    if loss == squared.CODE:
        return squared.compute_dual_limits(scaled_weight)
    return classification.compute_dual_limits(label, scaled_weight)


@compile_kernel(forceinline=True)
def select_summed_lower_limit(loss: int, lower: float) -> float:
    """Return the lower limit in the column sums. Of symmetric limits, only the upper is summed."""
    return 0.0 if loss == squared.CODE else lower


@compile_kernel(forceinline=True)
def compute_dual_slack(loss: int, dual: float, label: float) -> float:
    """Return a positive number by which dual can move in both directions, or 0 at a limit."""
    return 1.0 if loss == squared.CODE else classification.compute_dual_slack(dual, label)


@compile_kernel(forceinline=True)
def compute_matching_margin(loss: int, dual: float, label: float) -> float:
    """Return the derivative of a smooth loss's dual term: the margin for which dual is optimal."""
    return logistic.compute_matching_margin(dual, label) if loss == logistic.CODE else label - dual


@compile_kernel(forceinline=True)
def compute_coordinate_step(
    loss: int, dual: float, label: float, matching_margin: float, margin: float, curvature: float
) -> float:
    """Maximize -loss*(-(dual + step)) - step * margin - curvature * step^2 / 2.

    The caller clips the result to the dual's limits.
    """
    if loss == squared.CODE:
        return squared.compute_coordinate_step(matching_margin, margin, curvature)
    if loss == hinge.CODE:
        return hinge.compute_coordinate_step(dual, label, margin, curvature)
    return logistic.compute_coordinate_step(dual, label, matching_margin, margin, curvature)


@compile_kernel(forceinline=True)
def estimate_rounding_residual(
    loss: int, dual: float, label: float, margin: float, curvature: float, error: float
) -> float:
    """Estimate the part of the gap that a row keeps because its step was rounded by error.

    dual and margin are the values after the rounded step.
    """
    if loss == squared.CODE:
        return squared.estimate_rounding_residual(curvature, error)
    if loss == hinge.CODE:
        return hinge.estimate_rounding_residual(dual, label, margin)
    return logistic.estimate_rounding_residual(dual, label, curvature, error)
