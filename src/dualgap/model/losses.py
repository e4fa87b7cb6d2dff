"""What serving and evaluation need to know about each loss.

solver/losses has the properties for training, which need Numba.
"""

import math
from collections.abc import Callable
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError

Loss = Literal["logistic", "hinge", "squared"]
Floats = NDArray[np.float64]


class LossProperties(NamedTuple):
    """compute_losses takes margins and labels. With classes, a label is a fraction of positives.

    `evaluate` reports compute_metric of the mean loss as the field metric_name.
    """

    compute_losses: Callable[[Floats, Floats], Floats]
    metric_name: str
    compute_metric: Callable[[float], float] = float
    has_classes: bool = False
    has_probabilities: bool = False  # Whether the margins are their logits.


def _compute_logistic_losses(margins: Floats, labels: Floats) -> Floats:
    linear_terms: Floats = np.maximum((1 - labels) * margins, -labels * margins)
    # np.logaddexp is not vectorized, and takes five times as long.
    return linear_terms + np.log1p(np.exp(-np.abs(margins)))


def _compute_hinge_losses(margins: Floats, labels: Floats) -> Floats:
    return labels * np.maximum(0, 1 - margins) + (1 - labels) * np.maximum(0, 1 + margins)


def _compute_squared_losses(margins: Floats, labels: Floats) -> Floats:
    return np.square(margins - labels) / 2


LOSS_PROPERTIES: dict[Loss, LossProperties] = {
    "logistic": LossProperties(
        _compute_logistic_losses, "log_loss", has_classes=True, has_probabilities=True
    ),
    "hinge": LossProperties(_compute_hinge_losses, "hinge_loss", has_classes=True),
    "squared": LossProperties(_compute_squared_losses, "rmse", lambda loss: math.sqrt(2 * loss)),
}


def require_sampling_support(loss: Loss) -> None:
    if not LOSS_PROPERTIES[loss].has_classes:
        options = [f"loss={name}" for name, item in LOSS_PROPERTIES.items() if item.has_classes]
        raise InvalidInputError(f"a negative sampling rate needs {' or '.join(options)}")
