"""Decay, offsets, click rates and calibration on a cluster, against an independent optimum."""

import numpy as np
import pytest
import scipy.sparse
from scipy.optimize import minimize
from scipy.special import expit

from dualgap import Client, LocalCluster
from tests.client.primal_bounds import read_manifest_and_plan, require_tight_primal
from tests.client.problems import create_problem

GAP = 1e-7
WINDOW = 6


def require_optimum(
    client, name, matrix, labels, weights=None, offsets=0.0, loss="logistic", **limits
):
    """Check the certified version for l2=10/n. Classification labels are 0 and 1."""
    weights = np.ones(len(labels)) if weights is None else weights

    def compute_objective_and_gradient(point):
        margins = matrix @ point[1:] + point[0] + offsets
        losses, slopes = np.logaddexp(0, margins) - labels * margins, expit(margins) - labels
        if loss == "squared":
            losses, slopes = (margins - labels) ** 2 / 2, margins - labels
        gradient = np.r_[weights @ slopes, matrix.T @ (weights * slopes) + 10 * point[1:]]
        objective = weights @ losses + 5 * point[1:] @ point[1:]
        return objective / weights.sum(), gradient / weights.sum()

    start = np.zeros(matrix.shape[1] + 1)
    optimum = minimize(compute_objective_and_gradient, start, jac=True, tol=1e-10).fun
    version, model = client.get_version(name), client.download_model(name)
    objective, _ = compute_objective_and_gradient(np.r_[model.intercept, model.weights])
    assert version.dual <= optimum <= objective + 1e-12
    require_tight_primal(client, version, objective, **limits)
    assert version.gap <= version.target_gap
    report = client.audit_version(name)
    assert not report.mismatches and report.primal == pytest.approx(objective, abs=1e-9)


def is_incremental(client, name):
    """Tell whether the certified version continued the column sums of its predecessor."""
    return read_manifest_and_plan(client, client.get_version(name))[1].problem.keeps_sums


def move_window(client, name, end):
    """Make dataset name hold the WINDOW partitions before index end, and return their rows."""
    problems = {index: create_problem(200, seed=index) for index in range(end - WINDOW, end)}
    for index, problem in problems.items():
        client.import_matrix(name, *problem, name=f"hour-{index}")
    if expired := client.get_dataset(name).partitions[:-WINDOW]:
        client.delete_dataset(name, [partition.identity for partition in expired])
    matrices, labels = zip(*problems.values(), strict=True)
    return scipy.sparse.vstack(matrices), np.concatenate(labels)


def compute_decay(half_life):
    return np.repeat(2 ** (-np.arange(WINDOW)[::-1] / half_life), 200)


def test_half_life_follows_a_moving_window_incrementally(shared_client, unique_name):
    options = {"l2": "10/n", "gap": GAP, "warm_start": True}
    for step, half_life in enumerate([2.5, 2.5, 2.5, 1.0]):
        rows = move_window(shared_client, unique_name, WINDOW + step)
        shared_client.train_model(unique_name, unique_name, half_life=half_life, **options)
        require_optimum(shared_client, unique_name, *rows, compute_decay(half_life))
        assert is_incremental(shared_client, unique_name) == (step in (1, 2))


def test_warm_start_with_half_life_after_the_newest_partitions_are_deleted(
    shared_client, unique_name
):
    options = {"l2": "10/n", "gap": GAP, "warm_start": True, "half_life": 0.04}
    matrix, labels = move_window(shared_client, unique_name, WINDOW)
    shared_client.train_model(unique_name, unique_name, **options)
    newest = shared_client.get_dataset(unique_name).partitions[1:]
    shared_client.delete_dataset(unique_name, [partition.identity for partition in newest])
    shared_client.train_model(unique_name, unique_name, **options)
    require_optimum(shared_client, unique_name, matrix[:200], labels[:200])


def test_warm_start_is_the_same_after_a_restart_of_all_nodes(tmp_path):
    options = {"l2": "10/n", "gap": GAP, "warm_start": True}
    with LocalCluster.start(tmp_path, 2) as cluster, Client(cluster.urls) as client:
        move_window(client, "window", WINDOW)
        client.train_model("running", "window", **options)
        client.promote_version("restarted", "running")
        rows = move_window(client, "window", WINDOW + 1)
        client.train_model("running", "window", **options)
    with LocalCluster.start(tmp_path, 2) as cluster, Client(cluster.urls) as client:
        client.train_model("restarted", "window", **options)
        for name in ("running", "restarted"):
            assert is_incremental(client, name)
            require_optimum(client, name, *rows)


@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_matrix_offsets_are_base_margins(shared_client, unique_name, loss):
    matrix, labels = create_problem(is_regression=loss == "squared")
    offsets = np.random.default_rng(0).normal(-3, 2, len(labels)).round(2)
    shared_client.import_matrix(unique_name, matrix, labels, offsets=offsets)
    shared_client.train_model(unique_name, unique_name, loss=loss, l2="10/n", gap=GAP)
    require_optimum(shared_client, unique_name, matrix, labels, offsets=offsets, loss=loss)


def test_click_rates_train_like_two_weighted_rows(shared_client, unique_name):
    matrix, labels = create_problem()
    random = np.random.default_rng(0)
    impressions = 2 ** random.integers(0, 7, len(labels))
    clicks = random.binomial(impressions, 0.05 + 0.4 * labels)
    shared_client.import_matrix(unique_name, matrix, clicks / impressions, impressions)
    shared_client.train_model(unique_name, unique_name, l2="10/n", gap=GAP)
    expanded = scipy.sparse.vstack([matrix, matrix]), np.repeat([1.0, 0.0], len(labels))
    require_optimum(shared_client, unique_name, *expanded, np.r_[clicks, impressions - clicks])


def test_default_gap_calibrates_rare_clicks(shared_client, unique_name):
    random = np.random.default_rng(0)
    matrix = scipy.sparse.csr_array(random.random((60_000, 50)) < 0.1, dtype=float)
    labels = (random.random(60_000) < expit(matrix @ random.normal(size=50) - 8.5)) * 1.0
    rate = labels.mean()
    assert 0.0005 < rate < 0.002
    shared_client.import_matrix(unique_name, matrix, labels)
    entropy = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    # The loose gap certifies an early version, which is far from calibrated.
    for gap in (None, entropy / 4):
        version = shared_client.train_model(unique_name, unique_name, l2="10/n", gap=gap)
        assert version.target_gap == pytest.approx(gap or 1e-3 * entropy)
        model = shared_client.download_model(unique_name)
        predictions = expit(matrix @ model.weights + model.intercept)
        assert predictions.mean() == pytest.approx(rate, rel=0.005)
        limits = {"curvature": np.mean(predictions * (1 - predictions)), "max_gap_fraction": np.inf}
        require_optimum(shared_client, unique_name, matrix, labels, **limits)
