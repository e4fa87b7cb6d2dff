"""No version has more than twice the objective of the best constant model."""

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.exceptions import ConvergenceWarning

from dualgap import Client, ElasticNet, LocalCluster, create_job_options
from dualgap.solver.certificate.bounds import Bounds
from tests.client.problems import compute_objective, run_job
from tests.training.support import create_evaluation


@pytest.fixture(scope="module")
def client():
    """With one worker, the set of workers in a round does not depend on timing."""
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        yield client


def create_correlated_rows(feature_count=1000):
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(500, 1)) + generator.normal(size=(500, feature_count))
    return matrix, np.resize([0.0, 1.0], 500)


def download_models(client, name):
    versions = client.list_versions(name)
    assert versions
    return [client.download_model(name, version.version) for version in versions]


@pytest.mark.parametrize(
    ("method", "loss", "max_objective"),
    [("anchored", "logistic", 2 * np.log(2)), ("cocoa+", "squared", 0.25)],
)
def test_published_objective_is_at_most_twice_the_constant_objective(
    client, unique_name, method, loss, max_objective
):
    """The first pass of each job overshoots. With squared loss, the Newton step prevents that."""
    rows = create_correlated_rows(3000)
    run_job(client, unique_name, rows, loss=loss, l1=0, l2=1e-6, method=method, max_rounds=3)
    for model in download_models(client, unique_name):
        objective = compute_objective(*rows, model.weights, model.intercept, loss, 0, 1e-6)
        assert objective <= max_objective
    versions = [record.version for record in client.get_job(unique_name).rounds]
    assert min(version.primal for version in versions if not version.version) > max_objective


@pytest.mark.parametrize("method", ["anchored", "cocoa+"])
@pytest.mark.parametrize(("loss", "constant_objective"), [("logistic", np.log(2)), ("hinge", 1)])
def test_large_offset_does_not_raise_the_limit(
    client, unique_name, method, loss, constant_objective
):
    matrix, labels = create_correlated_rows()
    name, offsets = unique_name, np.r_[np.zeros(499), 1e6]
    client.import_matrix(name, matrix, labels, offsets=offsets)
    options = {"loss": loss, "l2": 1e-6, "method": method, "max_rounds": 3}
    client.submit_job(create_job_options(name, name, name, **options))
    client.wait_for_job(name)
    rows = matrix[:-1], labels[:-1]  # The loss of the last row is 0.
    for model in download_models(client, name):
        objective = compute_objective(*rows, model.weights, model.intercept, loss, 0, 1e-6)
        assert objective <= 2 * constant_objective


def test_warm_start_does_not_publish_starting_weights_with_a_large_penalty(client, unique_name):
    name, rows = unique_name, create_correlated_rows()
    source = run_job(client, name, rows, l2=1e-2).evaluated_version
    client.submit_job(
        create_job_options(name, name, f"{name}-warm", l2=100.0, warm_start=True, max_rounds=1)
    )
    job = client.wait_for_job(f"{name}-warm")
    assert (job.state, job.round_count, job.evaluated_version) == ("failed", 1, None)
    assert client.get_version(name, "latest") == source


@pytest.mark.parametrize(("primal", "expected"), [(0.5, True), (0.7, False)])
def test_dual_bound_corrects_an_underestimated_constant_objective(monkeypatch, primal, expected):
    evaluation = create_evaluation()
    evaluation._problem = replace(evaluation._problem, constant_loss_with_offsets=0.01)
    monkeypatch.setattr(evaluation, "compute_bounds", lambda: Bounds(primal, 0.3))
    assert evaluation.is_publishable() == expected


def test_estimator_warns_if_only_unpublished_models_have_a_gap(monkeypatch, shared_cluster):
    wait_for_job = Client.wait_for_job

    def remove_evaluated_version(client, job_id):
        """A slow worker in the second round has this effect."""
        return replace(wait_for_job(client, job_id), evaluated_version=None)

    monkeypatch.setattr(Client, "wait_for_job", remove_evaluated_version)
    estimator = ElasticNet(alpha=1e-5, max_iter=2, cluster=shared_cluster.url)
    with pytest.warns(ConvergenceWarning, match="max_rounds=2"):
        estimator.fit(*create_correlated_rows())
    assert estimator.n_iter_ == 2
