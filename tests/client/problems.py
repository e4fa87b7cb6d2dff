"""Small problems, and their objectives computed without the product's code."""

import numpy as np
import scipy.optimize
import scipy.sparse
from scipy.special import expit

from dualgap import create_job_options


def create_problem(row_count=600, feature_count=20, seed=0, is_regression=False):
    """Return a sparse matrix and its labels. Problems of one width share their true weights."""
    true_weights = np.random.default_rng(0).normal(size=feature_count)
    true_weights[::2] = 0
    random = np.random.default_rng(seed + 1)
    shape = (row_count, feature_count)
    dense = random.normal(0.3, size=shape).round(3) * (random.random(shape) < 0.3)
    targets = dense @ true_weights + 0.7 + random.logistic(size=row_count) / 2
    return scipy.sparse.csr_array(dense), targets if is_regression else (targets > 0) * 1.0


def write_libsvm(path, matrix, labels, index_base=0):
    lines = [
        " ".join([str(label), *(f"{j + index_base}:{row[j]}" for j in np.flatnonzero(row))])
        for label, row in zip(labels, matrix.toarray(), strict=True)
    ]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join(lines) + "\n")
    return path


def write_partitions(directory, partition_count, row_count=200):
    return [
        write_libsvm(directory / f"part-{index}.libsvm", *create_problem(row_count, seed=index))
        for index in range(partition_count)
    ]


def compute_objective(matrix, labels, weights, intercept, loss, l1, l2, row_weights=None):
    margins = matrix @ weights + intercept
    signed_margins = np.where(labels == labels.max(), margins, -margins)
    losses = {
        "logistic": np.logaddexp(0, -signed_margins),
        "hinge": np.maximum(0, 1 - signed_margins),
        "squared": (margins - labels) ** 2 / 2,
    }[loss]
    penalty = l1 * np.abs(weights).sum() + l2 / 2 * weights @ weights
    return float(np.average(losses, weights=row_weights) + penalty)


def run_job(client, name, rows, **options):
    client.import_matrix(name, *rows)
    client.submit_job(create_job_options(name, name, name, **options))
    return client.wait_for_job(name)


def assert_logistic_certificate(model, matrix, fractions, row_weights, offsets):
    row_weights, l2 = row_weights / row_weights.sum(), model.metadata.objective.l2

    def compute_objective(parameters):
        weights, margins = parameters[:-1], matrix @ parameters[:-1] + parameters[-1] + offsets
        loss = row_weights @ (np.logaddexp(0, margins) - fractions * margins)
        slopes = row_weights * (expit(margins) - fractions)
        gradient = np.append(matrix.T @ slopes + l2 * weights, slopes.sum())
        return loss + l2 / 2 * weights @ weights, gradient

    parameters, bounds = np.append(model.weights, model.intercept), model.metadata.certificate
    optimum = scipy.optimize.minimize(compute_objective, parameters, jac=True, tol=1e-12).fun
    assert bounds.dual <= optimum <= compute_objective(parameters)[0] <= bounds.primal
    assert bounds.primal <= bounds.dual + 1e-4
