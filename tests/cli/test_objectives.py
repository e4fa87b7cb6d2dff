"""Every loss and penalty, against independent solvers, with P(w) from the exported file."""

import numpy as np
import pytest
import scipy.optimize
from sklearn.linear_model import ElasticNet, LogisticRegression, Ridge
from sklearn.svm import SVC, LinearSVC

from tests.client.problems import compute_objective, create_problem, write_libsvm

PENALTIES = {"l2": (0.0, 0.01), "l1": (0.02, 0.0), "elastic_net": (0.02, 0.005)}
# The reference objectives are attained by real weights, and exceed the optimum by at most this.
REFERENCE_TOLERANCE = 1e-6


def solve_hinge_program(dense, signs, l1, l2, fit_intercept):
    """scikit-learn has no hinge loss with l1. The variables are w+, w-, slacks and b."""
    row_count, feature_count = dense.shape
    signed = signs[:, None] * dense
    constraints = np.column_stack([signed, -signed, np.eye(row_count), signs * fit_intercept])
    costs = np.concatenate([np.full(2 * feature_count, l1), np.full(row_count, 1 / row_count), [0]])
    selector = np.eye(feature_count, len(costs)) - np.eye(feature_count, len(costs), feature_count)
    hessian = l2 * selector.T @ selector
    solution = scipy.optimize.minimize(
        lambda x: row_count * (costs @ x + x @ hessian @ x / 2),
        np.ones(len(costs)),
        jac=lambda x: row_count * (costs + hessian @ x),
        method="SLSQP",
        bounds=[(0, None)] * (len(costs) - 1) + [(None, None)],
        constraints=scipy.optimize.LinearConstraint(constraints, lb=1),
        options={"ftol": 1e-10, "maxiter": 1000},
    ).x
    return selector @ solution, solution[-1] * fit_intercept


def solve_reference(matrix, labels, loss, l1, l2, fit_intercept):
    dense, row_count = matrix.toarray(), len(labels)
    inverse_strength, l1_ratio = 1 / (row_count * (l1 + l2)), l1 / (l1 + l2)
    options = {"fit_intercept": fit_intercept, "tol": 1e-10, "max_iter": 10**6, "random_state": 0}
    if loss == "logistic":
        solver = LogisticRegression(C=inverse_strength, l1_ratio=l1_ratio, solver="saga", **options)
    elif loss == "squared" and l1:
        solver = ElasticNet(l1 + l2, l1_ratio=l1_ratio, **options)
    elif loss == "squared":
        solver = Ridge(l2 * row_count, **options)
    elif l1:
        return solve_hinge_program(dense, 2 * labels - 1, l1, l2, fit_intercept)
    elif fit_intercept:
        solver = SVC(C=inverse_strength, kernel="linear", tol=1e-9)
    else:
        solver = LinearSVC(C=inverse_strength, loss="hinge", **options)
    solver.fit(dense, labels)
    return solver.coef_.ravel(), np.ravel(solver.intercept_)[0]


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize("penalty", PENALTIES)
@pytest.mark.parametrize("loss", ["logistic", "hinge", "squared"])
def test_gap_bounds_suboptimality(
    run_on_cluster, tmp_path, unique_name, loss, penalty, fit_intercept
):
    l1, l2 = PENALTIES[penalty]
    matrix, labels = create_problem(200, 12, is_regression=loss == "squared")
    write_libsvm(tmp_path / "rows", matrix, labels)
    result = run_on_cluster(
        f"train rows --model {unique_name} --loss {loss} --l1 {l1} --l2 {l2} --output model.npz "
        f"--json {'' if fit_intercept else '--no-intercept'}"
    ).fields

    with np.load("model.npz", allow_pickle=False) as model:
        weights, intercept = model["weights"], model["intercept"]
    objective = compute_objective(matrix, labels, weights, intercept, loss, l1, l2)
    reference = solve_reference(matrix, labels, loss, l1, l2, fit_intercept)
    optimum = compute_objective(matrix, labels, *reference, loss, l1, l2)
    assert result["certified"]
    assert -REFERENCE_TOLERANCE <= objective - optimum <= result["gap"] <= 1e-4
    assert objective <= result["primal"] <= objective + 1e-8
    assert fit_intercept or intercept == 0
    assert not l1 or (weights == 0).any()

    rounds = run_on_cluster(f"job show {result['job']} --json").fields["round_history"]
    for version in filter(None, (record["version"] for record in rounds)):
        if version["gap"] is not None:
            assert version["dual"] <= optimum
            assert version["primal"] - optimum <= version["gap"]


@pytest.mark.parametrize("method", ["anchored", "cocoa+"])
@pytest.mark.parametrize("round_count", [2, 3, 6])
def test_gap_of_uncertified_version_is_true(
    run_on_cluster, tmp_path, unique_name, method, round_count
):
    matrix, labels = create_problem()
    write_libsvm(tmp_path / "rows", matrix, labels)
    result = run_on_cluster(
        f"train rows --model {unique_name} --l2 0.001 --gap 1e-9 --method {method} "
        f"--max-rounds {round_count} --json",
        exit_status=3,
    ).fields
    run_on_cluster(f"export --model {unique_name} --version {result['version']} --output m.npz")
    penalties = ("logistic", 0, 0.001)
    with np.load("m.npz") as model:
        actual = compute_objective(matrix, labels, model["weights"], model["intercept"], *penalties)
    reference = solve_reference(matrix, labels, *penalties, True)
    assert 0 < actual - compute_objective(matrix, labels, *reference, *penalties) <= result["gap"]
    assert run_on_cluster(f"audit --model {unique_name} --json").fields["match"]
