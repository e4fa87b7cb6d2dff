"""Matches the labels of rows with the classes of a model."""

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidRowError


def validate_labels(
    class_labels: tuple[float, float],
    labels: NDArray[np.float64],
    weights: NDArray[np.float64] | float = 1.0,
) -> None:
    """The codings 0/1 and -1/+1 are interchangeable, and allow rates between 0 and 1.

    A row of weight 0 may have any label.
    """
    negative, positive = class_labels
    is_known = np.isin(labels, class_labels)
    if positive == 1 and negative in (0, -1):
        is_known = (labels == -1) | ((labels >= 0) & (labels <= 1))
    is_unknown = ~is_known & (weights > 0)
    if is_unknown.any():
        row_index = int(is_unknown.argmax())
        raise InvalidRowError(
            f"label {labels[row_index]:g} is not one of the model's classes, "
            f"{negative:g} and {positive:g}",
            row_index,
        )
