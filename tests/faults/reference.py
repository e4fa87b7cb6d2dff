"""The objective and its optimum, computed from the original files without any dualgap code."""

import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from scipy import optimize, sparse, special


@dataclass(frozen=True)
class Objective:
    loss: str
    l1: float
    l2: float
    fit_intercept: bool


def resolve_objective(options: dict[str, Any], weight_sum: float) -> Objective:
    """Return the objective that the body of POST /v1/jobs asks for."""

    def parse_penalty(value: str | float | None) -> float:
        text = str(value or 0)
        return float(text[:-2]) / weight_sum if text.endswith("/n") else float(text)

    l1, l2 = options.get("l1"), options.get("l2")
    return Objective(
        options.get("loss", "logistic"),
        parse_penalty(l1),
        parse_penalty("1/n" if l1 is None and l2 is None else l2),
        options.get("fit_intercept", True),
    )


def compute_losses(loss: str, margins: np.ndarray, labels: np.ndarray) -> tuple[np.ndarray, ...]:
    """Return the losses and their derivatives. Class labels are 0 and 1, or -1 and 1."""
    if loss == "squared":
        return (margins - labels) ** 2 / 2, margins - labels
    signs = np.where(labels > 0, 1.0, -1.0)
    if loss == "hinge":
        return np.maximum(0, 1 - signs * margins), -signs * (signs * margins < 1)
    return np.logaddexp(0, -signs * margins), -signs * special.expit(-signs * margins)


@dataclass(frozen=True)
class Dataset:
    """.npz partitions. Only compute_optimum holds more than one of them in memory."""

    paths: tuple[Path, ...]

    def read_partitions(self, width: int) -> Iterator[tuple[sparse.csr_array, Any, Any]]:
        for path in self.paths:
            with np.load(path) as arrays:
                labels = arrays["labels"]
                parts = arrays["data"].astype(np.float64), arrays["indices"], arrays["indptr"]
                matrix = sparse.csr_array(parts, shape=tuple(arrays["shape"]))
                matrix.resize((len(labels), width))
                yield matrix, labels, arrays.get("sample_weights", np.ones(len(labels)))

    @functools.cached_property
    def weight_sum(self) -> float:
        total = 0.0
        for path in self.paths:
            with np.load(path) as arrays:
                total += float(np.sum(arrays.get("sample_weights", arrays["shape"][0])))
        return total


def compute_objectives(
    dataset: Dataset, objective: Objective, models: Sequence[tuple[np.ndarray, float]]
) -> list[float]:
    """Return P(w, b) for each (w, b) in models, in one pass over the files."""
    loss_sums = np.zeros(len(models))
    for matrix, labels, row_weights in dataset.read_partitions(len(models[0][0])):
        for index, (weights, intercept) in enumerate(models):
            losses, _ = compute_losses(objective.loss, matrix @ weights + intercept, labels)
            loss_sums[index] += np.sum(row_weights * losses)
    return [
        float(
            loss_sum / dataset.weight_sum
            + objective.l1 * np.abs(weights).sum()
            + objective.l2 / 2 * np.square(weights).sum()
        )
        for loss_sum, (weights, _) in zip(loss_sums, models, strict=True)
    ]


@functools.cache
def compute_constant_objective(dataset: Dataset, objective: Objective) -> float:
    """Return the minimum of P(0, b)."""

    def compute_value(intercept: float) -> float:
        model = np.zeros(1), intercept * objective.fit_intercept
        return compute_objectives(dataset, objective, [model])[0]

    return float(optimize.minimize_scalar(compute_value, bounds=(-20, 20)).fun)


@functools.cache
def compute_optimum(dataset: Dataset, objective: Objective, feature_count: int) -> float:
    """Return P at the point that L-BFGS-B reaches, which no valid dual bound can exceed.

    The variables are scaled by their curvature, and with l1 > 0 split into nonnegative parts. For
    the hinge loss, which is not smooth, the result can be well above the optimum.
    """
    matrices, label_parts, weight_parts = zip(*dataset.read_partitions(feature_count), strict=True)
    matrix, labels = sparse.vstack(matrices, format="csr"), np.concatenate(label_parts)
    row_weights = np.concatenate(weight_parts) / dataset.weight_sum
    curvature = 1.0 if objective.loss == "squared" else float(np.var(labels > 0))
    curvatures = curvature * (matrix.power(2).T @ row_weights) + objective.l2 + objective.l1
    # With bounds, the first trial step is the whole gradient. Columns are collinear, so without the
    # factor that step overshoots, and L-BFGS-B can end far from the optimum.
    scales = 0.1 * curvatures**-0.5
    signs = np.array([1.0, -1.0] if objective.l1 else [1.0])[:, None]
    intercept_scale = objective.fit_intercept * 0.1 * curvature**-0.5

    def compute_value_and_gradient(variables: np.ndarray) -> tuple[float, np.ndarray]:
        parts = variables[:-1].reshape(len(signs), feature_count) * scales
        weights = (signs * parts).sum(axis=0)
        margins = matrix @ weights + intercept_scale * variables[-1]
        losses, slopes = compute_losses(objective.loss, margins, labels)
        penalty = objective.l1 * parts.sum() + objective.l2 / 2 * np.square(weights).sum()
        gradient = matrix.T @ (row_weights * slopes) + objective.l2 * weights
        return np.sum(row_weights * losses) + penalty, np.append(
            (signs * gradient + objective.l1) * scales,
            intercept_scale * np.sum(row_weights * slopes),
        )

    size = len(signs) * feature_count
    result = optimize.minimize(
        compute_value_and_gradient,
        np.zeros(size + 1),
        jac=True,
        method="L-BFGS-B",
        bounds=[(0, None)] * size + [(None, None)] if objective.l1 else None,
        options={"maxiter": 1000, "maxcor": 20, "ftol": 1e-14, "gtol": 1e-9},
    )
    return float(result.fun)


def list_partitions(path: Path) -> tuple[Path, ...]:
    paths = tuple(sorted(path.glob("*.npz"))) if path.is_dir() else (path,)
    if not paths:
        raise ValueError(f"{path} contains no .npz partition")
    return paths
