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
    def __init__(
        self, parts: list[Part], loss_function: LossFunction = compute_loss, l2_sum: float = L2_SUM
    ) -> None:
        self.l2_sum = l2_sum
        self.parts = parts
        self.row_count = sum(len(labels) for _, labels in parts)
        self.executor = ThreadPoolExecutor(CORE_COUNT)
        self._loss_function = loss_function
        self._class_sums = sum(self.executor.map(_sum_classes, parts))

    def evaluate_weights(self, weights: np.ndarray) -> tuple[float, np.ndarray, float]:
        """Return P(w), its gradient, and the duality gap at the duals that w implies.

        The intercept requires duals that sum to 0. As in dualgap, they are therefore mixed with
        the largest duals of the lighter class. The gap omits the second-order cost of this mixing
        in the rows' terms, which favours the peers. For a peer that must penalize w[0], the gap
        of that objective counts if it is smaller.
        """
        results = self.executor.map(lambda part: self._loss_function(part, weights), self.parts)
        loss, loss_gradient = map(sum, zip(*results, strict=True))
        penalty_gradient = self.l2_sum * np.append(0, weights[1:])
        value = loss + (penalty_gradient * weights).sum() / 2
        gradient = loss_gradient + penalty_gradient
        direction = loss_gradient + self._class_sums[int(loss_gradient[0] > 0)]
        residuals = (
            gradient - gradient[0] / direction[0] * direction,
            loss_gradient + self.l2_sum * weights,
        )
        gap = min(np.square(residual).sum() for residual in residuals) / (2 * self.l2_sum)
        return value / self.row_count, gradient / self.row_count, gap / self.row_count


def _sum_classes(part: Part) -> np.ndarray:
    """Return the sums of label * row over the negative and over the positive class."""
    matrix, labels = part
    coefficients = np.stack([labels.clip(max=0), labels.clip(min=0)], axis=1, dtype=matrix.dtype)
    return (matrix.T @ coefficients).T.astype(np.float64)
