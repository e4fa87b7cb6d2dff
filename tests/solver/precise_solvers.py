"""Optima of problems with badly scaled or nearly collinear columns."""

import numpy as np
from scipy.optimize import linprog, minimize
from scipy.special import expit

from benchmarks.matrices import convert_to_csr
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows


def solve_standardized(matrix, rows, objective) -> tuple[np.ndarray, float]:
    """Solve L1-only hinge loss or a smooth loss, in the positive and negative parts of weights."""
    means = matrix.mean(axis=0) * objective.fit_intercept
    scales = np.tile(matrix.std(axis=0), 2)
    design = np.c_[np.c_[matrix - means, means - matrix] / scales, np.ones(len(matrix))]
    l1, l2 = np.r_[objective.l1 / scales, 0], np.r_[objective.l2 / scales**2, 0]
    bounds = [(0, None)] * len(scales) + [(None, None) if objective.fit_intercept else (0, 0)]
    signs, fractions = 2 * rows.labels - 1, rows.weights / rows.weights.sum()

    def evaluate_objective(point):
        margins = design @ point
        losses, slopes = (margins - rows.labels) ** 2 / 2, margins - rows.labels
        if objective.loss == "logistic":
            losses, slopes = np.logaddexp(0, -signs * margins), -signs * expit(-signs * margins)
        value = fractions @ losses + (l1 + l2 * point / 2) @ point
        return value, (fractions * slopes) @ design + l1 + l2 * point

    if objective.loss == "hinge":
        constraints = -np.c_[signs[:, None] * design, np.eye(len(matrix))]
        bounds += [(0, None)] * len(matrix)
        point = linprog(np.r_[l1, fractions], constraints, -np.ones(len(matrix)), bounds=bounds).x
    else:
        point, options = np.zeros(len(l1)), {"ftol": 0, "gtol": 1e-10}
        for _ in range(3):
            parts = point[:-1].reshape(2, -1)
            parts -= parts.min(axis=0)
            point = minimize(evaluate_objective, point, jac=True, bounds=bounds, options=options).x
    weights = np.subtract(*np.split(point[: len(scales)] / scales, 2))
    return weights, point[len(scales)] - means @ weights


def solve_newton_system(root: np.ndarray, gradient: np.ndarray) -> np.ndarray:
    """Return (root^T root)^-1 gradient by Gram-Schmidt, because LAPACK has no long double."""
    basis = np.eye(root.shape[1], dtype=np.longdouble)
    for index in range(len(basis)):
        norm = np.sqrt(root[:, index] @ root[:, index])
        products = root[:, index] @ root[:, index + 1 :] / norm
        for matrix in (root, basis):
            matrix[:, index] /= norm
            matrix[:, index + 1 :] -= np.outer(matrix[:, index], products)
    return basis @ (gradient @ basis)


def solve_precisely(rows: Rows, objective: Objective) -> tuple[np.ndarray, float]:
    """Return the model from Newton's method in long double, with a vanishing smoothing."""
    count = rows.find_max_index() + 1
    design = np.c_[convert_to_csr(rows, count).toarray(), np.ones(rows.row_count)]
    design = design[:, : count + objective.fit_intercept].astype(np.longdouble)
    l1, l2 = np.outer([objective.l1, objective.l2], np.arange(design.shape[1]) < count)
    signs, fractions = 2 * rows.labels - 1, rows.weights / rows.weights.sum()

    def evaluate_point(point, smoothing):
        margins, sizes = design @ point, np.hypot(point, smoothing)
        losses, slopes, curvatures = (margins - rows.labels) ** 2 / 2, margins - rows.labels, 1.0
        if objective.loss == "logistic":
            losses, slopes = np.logaddexp(0, -signs * margins), -signs * expit(-signs * margins)
            curvatures = expit(margins) * expit(-margins)
        elif objective.loss == "hinge":
            roots = np.hypot(slacks := 1 - signs * margins, smoothing)
            losses = np.maximum(slacks, 0) + smoothing**2 / (2 * (roots + abs(slacks)))
            slopes, curvatures = -signs * losses / roots, smoothing**2 / (2 * roots**3)
        value = fractions @ losses + l1 @ sizes + l2 @ point**2 / 2
        gradient = (fractions * slopes) @ design + l1 * point / sizes + l2 * point
        diagonal = np.diag(np.sqrt(l1 * smoothing**2 / sizes**3 + l2))
        return value, gradient, np.r_[np.sqrt(fractions * curvatures)[:, None] * design, diagonal]

    point = np.zeros(design.shape[1], np.longdouble)
    for smoothing in np.logspace(0, -10, 11):
        for _ in range(100):
            value, gradient, root = evaluate_point(point, smoothing)
            step = solve_newton_system(root, gradient)
            while evaluate_point(point - step, smoothing)[0] > value:
                step /= 2
            point -= step
            if step @ gradient < 1e-19 * value:
                break
    point = np.append(point.astype(float), 0.0)
    return point[:count], point[count]
