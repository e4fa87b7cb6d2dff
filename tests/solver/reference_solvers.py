"""Optima of small problems, from scikit-learn and SciPy."""

import numpy as np
from scipy.optimize import LinearConstraint, minimize
from sklearn.linear_model import ElasticNet, LogisticRegression, Ridge
from sklearn.svm import SVC, LinearSVC

from benchmarks.matrices import convert_to_csr
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows
from tests.solver.problems import compute_objective


def solve_with_scikit_learn(rows: Rows, objective: Objective) -> tuple[np.ndarray, float]:
    strength, weight_sum = objective.l1 + objective.l2, rows.weights.sum()
    inverse_strength, l1_ratio = 1 / (strength * weight_sum), objective.l1 / strength
    options = {"fit_intercept": objective.fit_intercept, "tol": 1e-9, "max_iter": 1_000_000}
    if objective.loss == "logistic":
        estimator = LogisticRegression(
            C=inverse_strength, l1_ratio=l1_ratio, solver="saga", random_state=0, **options
        )
    elif objective.loss == "hinge" and objective.fit_intercept:
        estimator = SVC(C=inverse_strength, kernel="linear", tol=1e-9)
    elif objective.loss == "hinge":
        estimator = LinearSVC(C=inverse_strength, loss="hinge", random_state=0, **options)
    elif objective.l1:
        estimator = ElasticNet(alpha=strength, l1_ratio=l1_ratio, **options)
    else:
        estimator = Ridge(alpha=strength * weight_sum, **options)
    estimator.fit(_convert_to_dense(rows), rows.labels, rows.weights)
    return estimator.coef_.ravel(), float(np.ravel(estimator.intercept_)[0])


def solve_hinge_program(rows: Rows, objective: Objective) -> tuple[np.ndarray, float]:
    """scikit-learn has no exact solver for hinge with L1. The variables are w+, w-, b, slacks."""
    matrix = _convert_to_dense(rows)
    count = 2 * matrix.shape[1]
    design = np.hstack([matrix, -matrix, np.full((rows.row_count, 1), objective.fit_intercept)])
    constraints = np.hstack([(2 * rows.labels[:, None] - 1) * design, np.eye(rows.row_count)])
    linear = np.r_[np.full(count, objective.l1), 0.0, rows.weights / rows.weights.sum()]
    quadratic = objective.l2 * (np.arange(len(linear)) < count)
    solution = minimize(
        lambda point: ((linear + quadratic * point / 2) @ point, linear + quadratic * point),
        np.r_[np.zeros(count + 1), np.ones(rows.row_count)],
        jac=True,
        method="SLSQP",
        bounds=[(None if index == count else 0, None) for index in range(len(linear))],
        constraints=LinearConstraint(constraints, lb=1),
        options={"ftol": 1e-11, "maxiter": 2000},
    ).x
    weights = np.subtract(*np.split(solution[:count], 2))
    return weights, solution[count] * objective.fit_intercept


def compute_optimum(rows: Rows, objective: Objective) -> float:
    is_program = objective.loss == "hinge" and objective.l1
    solve = solve_hinge_program if is_program else solve_with_scikit_learn
    return compute_objective(rows, objective, *solve(rows, objective))


def _convert_to_dense(rows: Rows) -> np.ndarray:
    return convert_to_csr(rows, rows.find_max_index() + 1).toarray()
