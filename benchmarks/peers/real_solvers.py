"""The problems on real datasets, and the peers that apply to each.

Each function prepares the rows, which is not timed, and returns a Trainer. Its weights start with
the intercept, and its cost grows about in proportion to the effort.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy import sparse

from benchmarks.peers.fused_loss import compute_fused_loss
from benchmarks.peers.lbfgs import run_lbfgs
from benchmarks.peers.objective import Objective
from benchmarks.peers.task import CORE_COUNT, Part, Trainer

INTERCEPT_SCALE = 1000.0


class Problem(NamedTuple):
    """The penalties are multiplied by the row count. Squared loss has the labels 0 and 1."""

    loss: str
    l1_sum: float
    l2_sum: float

    def compute_value(self, rows: Part, weights: np.ndarray) -> float:
        matrix, labels = rows
        margins = matrix @ weights[1:] + weights[0]
        if self.loss == "squared":
            losses = (margins - (labels > 0)) ** 2 / 2
        elif self.loss == "hinge":
            losses = np.maximum(0, 1 - labels * margins)
        else:
            losses = np.logaddexp(0, -labels * margins)
        penalty = self.l1_sum * abs(weights[1:]).sum() + self.l2_sum * (weights[1:] ** 2).sum() / 2
        return float((losses.sum() + penalty) / len(labels))


def prepare_lbfgs(problem: Problem, rows: Part) -> Trainer:
    matrix, labels = rows
    matrix = sparse.hstack([sparse.csr_matrix(np.ones((len(labels), 1))), matrix], format="csr")
    bounds = np.linspace(0, len(labels), CORE_COUNT + 1).astype(int)
    parts = [(matrix[part], labels[part]) for part in map(slice, bounds[:-1], bounds[1:])]
    compute_fused_loss(parts[0], np.zeros(matrix.shape[1]))  # Loads the kernel.
    objective = Objective(parts, compute_fused_loss, problem.l2_sum)
    return lambda effort: run_lbfgs(objective, effort, target_gap=0)


def prepare_liblinear(problem: Problem, rows: Part) -> Trainer:
    """Newton's method, or dual coordinate ascent for hinge loss. The effort sets the tolerance."""
    from liblinear import liblinearutil

    matrix, labels = rows
    data = liblinearutil.problem(labels, matrix, bias=1)
    # The dual solver must penalize the intercept.
    solver = "-s 3" if problem.loss == "hinge" else f"-R -s {6 if problem.l1_sum else 0}"
    options = f"-q {solver} -B 1 -m {CORE_COUNT} -c {1 / (problem.l1_sum or problem.l2_sum)}"
    first_tolerance = 10 if problem.loss == "hinge" else 1

    def train_model(effort: int) -> np.ndarray:
        model = liblinearutil.train(data, f"{options} -e {first_tolerance / effort**2}")
        weights = np.ctypeslib.as_array(model.w, (matrix.shape[1] + 1,))
        return np.roll(weights, 1) * model.get_labels()[0]

    return train_model


def prepare_lasso(problem: Problem, rows: Part) -> Trainer:
    """A large constant column is the intercept: fit_intercept costs all rows for each feature."""
    from sklearn.linear_model import Lasso

    targets = (rows[1] > 0).astype(float)
    constant = sparse.csc_matrix(np.full((len(targets), 1), INTERCEPT_SCALE))
    matrix = sparse.hstack([constant, rows[0]], format="csc")

    def train_model(effort: int) -> np.ndarray:
        model = Lasso(problem.l1_sum / len(targets), fit_intercept=False, max_iter=effort, tol=0)
        weights = model.fit(matrix, targets).coef_
        return np.append(INTERCEPT_SCALE * weights[0], weights[1:])

    return train_model


def prepare_linear_svc(problem: Problem, rows: Part) -> Trainer:
    """Single-threaded LIBLINEAR, whose iterations scikit-learn can limit."""
    from sklearn.svm import LinearSVC

    def train_model(effort: int) -> np.ndarray:
        model = LinearSVC(loss="hinge", C=1 / problem.l2_sum, max_iter=effort, random_state=0)
        model.fit(*rows)
        return np.append(model.intercept_, model.coef_)

    return train_model


Peers = dict[str, Callable[[Problem, Part], Trainer]]
_L2_PEERS: Peers = {"lbfgs-fused": prepare_lbfgs, "liblinear": prepare_liblinear}
PROBLEMS: dict[str, tuple[Problem, Peers]] = {
    "logistic-l2-10": (Problem("logistic", 0, 10), _L2_PEERS),
    "logistic-l2-1": (Problem("logistic", 0, 1), _L2_PEERS),
    "logistic-l1": (Problem("logistic", 1, 0), {"liblinear": prepare_liblinear}),
    "lasso": (Problem("squared", 1, 0), {"sklearn-lasso": prepare_lasso}),
    "hinge": (
        Problem("hinge", 0, 1),
        {"liblinear": prepare_liblinear, "sklearn-svc": prepare_linear_svc},
    ),
}
