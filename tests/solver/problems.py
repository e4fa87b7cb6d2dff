"""Small random problems, and an evaluation of the objective that shares no solver code."""

import math

import numpy as np
from scipy import sparse
from scipy.special import expit

from benchmarks.matrices import convert_to_csr
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import Rows


def generate_rows(
    loss: str, seed: int = 0, row_count: int = 400, feature_count: int = 30, is_weighted=True
) -> Rows:
    """Return rows whose columns mix entries equal to 1 with other values."""
    generator = np.random.default_rng(seed)
    shape = row_count, feature_count
    is_valued = generator.random(shape) < np.linspace(-0.5, 1.0, feature_count)
    matrix = np.where(is_valued, generator.normal(0.5, 1.0, shape), 1.0)
    matrix *= generator.random(shape) < 0.2
    true_weights = generator.normal(size=feature_count) * (np.arange(feature_count) % 2)
    margins = matrix @ true_weights - 0.7
    if loss == "squared":
        labels = margins + generator.normal(size=row_count)
    else:
        labels = (generator.random(row_count) < expit(margins)).astype(float)
    weights = generator.uniform(0.2, 3.0, row_count) if is_weighted else None
    return create_rows(sparse.csr_array(matrix), labels, weights)


def split_mantissas(values: np.ndarray) -> np.ndarray:
    """Return two terms of 26 bits for each value, whose products are exact (Dekker)."""
    scaled = values * (2**27 + 1)
    high = scaled - (scaled - values)
    return np.c_[high, values - high]


def compute_margins(matrix: sparse.csr_array, weights: np.ndarray, intercept: float) -> np.ndarray:
    """Round only once in the rows whose terms are large enough to cancel."""
    margins = matrix @ weights + intercept
    selected = np.flatnonzero(abs(matrix) @ abs(weights) > 100)
    if len(selected):
        matrix = matrix[selected]
        values, factors = split_mantissas(matrix.data), split_mantissas(weights[matrix.indices])
        terms = np.split((values[:, None] * factors[..., None]).ravel(), 4 * matrix.indptr[1:-1])
        margins[selected] = [math.fsum([intercept, *row.tolist()]) for row in terms]
    return margins


def compute_objective(rows: Rows, objective: Objective, weights, intercept: float) -> float:
    margins = compute_margins(convert_to_csr(rows, len(weights)), weights, intercept)
    signs = np.where(rows.labels == rows.labels.max(), 1.0, -1.0)
    losses = {
        "logistic": np.logaddexp(0, -signs * margins),
        "hinge": np.maximum(0, 1 - signs * margins),
        "squared": (margins - rows.labels) ** 2 / 2,
    }[objective.loss]
    penalty = objective.l1 * np.abs(weights).sum() + objective.l2 / 2 * weights @ weights
    return float(np.average(losses, weights=rows.weights) + penalty)
