"""The target gap of a job that is given none."""

NOMINAL_GAP = 1e-4
# Bounds on the gap as a fraction of the constant model's loss, so that it scales with the labels.
_MIN_FRACTION, _MAX_FRACTION = 1e-8, 1e-3
_ROUNDING_FACTOR = 10


def compute_default_gap(constant_loss: float, rounding_error: float) -> float:
    """constant_loss is the objective of the best constant model, with that rounding_error."""
    if constant_loss == 0:
        return NOMINAL_GAP
    min_gap = max(_MIN_FRACTION * constant_loss, _ROUNDING_FACTOR * rounding_error)
    return max(min(NOMINAL_GAP, _MAX_FRACTION * constant_loss), min_gap)
