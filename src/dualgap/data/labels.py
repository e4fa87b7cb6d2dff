"""Matches the labels of rows with the classes of a model."""

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidRowError


def validate_labels(
    class_labels: tuple[float, float],
    labels: NDArray[np.float64],
    weights: NDArray[np.float64] | float = 1.0,
) -> None:
    """The codings 0/1 and -1/+1 are interchangeable. A row of weight 0 may have any label."""
    negative, positive = class_labels
    is_standard = positive == 1 and negative in (0, -1)
    is_unknown = ~np.isin(labels, (-1, 0, 1) if is_standard else class_labels) & (weights > 0)
    if is_unknown.any():
        row_index = int(is_unknown.argmax())
        raise InvalidRowError(
            f"label {labels[row_index]:g} is not one of the model's classes, "
            f"{negative:g} and {positive:g}",
            row_index,
        )
