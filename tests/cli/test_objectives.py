"""Every loss and penalty, against independent solvers, with P(w) from the exported file."""

import numpy as np
import pytest

from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from tests.client.problems import compute_objective, create_problem, write_libsvm
from tests.solver.reference_solvers import compute_optimum

PENALTIES = {"l2": (0.0, 0.01), "l1": (0.02, 0.0), "elastic_net": (0.02, 0.005)}
# The reference objectives are attained by real weights, and exceed the optimum by at most this.
REFERENCE_TOLERANCE = 1e-6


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
    optimum = compute_optimum(create_rows(matrix, labels), Objective(loss, l1, l2, fit_intercept))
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
    optimum = compute_optimum(create_rows(matrix, labels), Objective(*penalties, True))
    assert 0 < actual - optimum <= result["gap"]
    assert run_on_cluster(f"audit --model {unique_name} --json").fields["match"]
