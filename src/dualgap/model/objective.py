"""The objective that a model minimizes, and the syntax of its penalties."""

import math

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.model.losses import LOSS_PROPERTIES, Loss
from dualgap.schema.limits import MAX_MAGNITUDE

LOSSES = tuple(LOSS_PROPERTIES)


class Objective(msgspec.Struct, frozen=True):
    """P(w, b) = weighted mean of loss(x_i.w + b, y_i) + l1 * |w|_1 + (l2 / 2) * |w|^2."""

    loss: Loss
    l1: float
    l2: float
    fit_intercept: bool

    @property
    def has_classes(self) -> bool:
        return LOSS_PROPERTIES[self.loss].has_classes

    @property
    def has_probabilities(self) -> bool:
        return LOSS_PROPERTIES[self.loss].has_probabilities


def resolve_objective(
    loss: str,
    l1: str | float | None,
    l2: str | float | None,
    fit_intercept: bool,
    weight_sum: float,
) -> Objective:
    """Parse penalties such as "1e-6" and "10/n", where n is weight_sum.

    A penalty that is None is 0, except that l2 is 1/n when both are None.
    """
    if loss not in LOSSES:
        raise InvalidInputError(f"loss {loss!r} is not one of {', '.join(LOSSES)}")
    if not weight_sum > 0:
        raise InvalidInputError("the input has no rows with a positive weight")
    if l1 is None and l2 is None:
        l2 = "1/n"
    l1_value = _parse_penalty("l1", l1, weight_sum)
    l2_value = _parse_penalty("l2", l2, weight_sum)
    if l1_value == 0 and l2_value == 0:
        raise InvalidInputError(
            "l1 = l2 = 0 has no duality gap certificate; set a positive penalty, such as --l2 1/n"
        )
    return Objective(loss, l1_value, l2_value, fit_intercept)


def _parse_penalty(name: str, penalty: str | float | None, weight_sum: float) -> float:
    if penalty is None:
        return 0.0
    text = str(penalty)
    numerator, separator, denominator = text.partition("/")
    try:
        value = float(numerator)
    except ValueError:
        value = math.nan
    if not 0 <= value <= MAX_MAGNITUDE or (separator and denominator.strip().lower() != "n"):
        raise InvalidInputError(
            f"{name} {text!r} is invalid; expected a number in [0, {MAX_MAGNITUDE}], optionally "
            "divided by n, such as 1e-6 or 10/n"
        )
    return abs(value) / float(weight_sum) if separator else abs(value)
