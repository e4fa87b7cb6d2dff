"""P(w) and its gradient in float64, with SciPy only. It judges every solver's weights."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy import special

from benchmarks.peers.task import CORE_COUNT, L2_SUM, Part

LossFunction = Callable[[Part, np.ndarray], tuple[float, np.ndarray]]


def compute_loss(part: Part, weights: np.ndarray) -> tuple[float, np.ndarray]:
    """Return the summed loss of part, and its gradient. The products release the GIL."""
    matrix, labels = part
    margins = labels * (matrix @ weights)
    return -special.log_expit(margins).sum(), matrix.T @ (-labels * special.expit(-margins))


class Objective:
    def __init__(self, parts: list[Part], loss_function: LossFunction = compute_loss) -> None:
        self.parts = parts
        self.row_count = sum(len(labels) for _, labels in parts)
        self.executor = ThreadPoolExecutor(CORE_COUNT)
        self._loss_function = loss_function

    def evaluate_weights(self, weights: np.ndarray) -> tuple[float, np.ndarray]:
        results = self.executor.map(lambda part: self._loss_function(part, weights), self.parts)
        losses, gradients = zip(*results, strict=True)
        value = sum(losses) + L2_SUM / 2 * np.square(weights).sum()
        return value / self.row_count, (sum(gradients) + L2_SUM * weights) / self.row_count

    def compute_gap(self, weights: np.ndarray) -> tuple[float, float]:
        """Return P(w) and |gradient|^2 / (2 * l2), the duality gap at the duals that w implies."""
        value, gradient = self.evaluate_weights(weights)
        return value, np.square(gradient).sum() * self.row_count / (2 * L2_SUM)
