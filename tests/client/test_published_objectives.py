"""Jobs that publish each model before its objective is known."""

import numpy as np
import pytest

from dualgap import Client, LocalCluster
from tests.client.problems import compute_objective
from tests.client.test_uncertified_versions import run_job


@pytest.fixture(scope="module")
def client():
    """With one worker, the set of workers in a round does not depend on timing."""
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        yield client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the model is not withheld")
@pytest.mark.parametrize("method", ["anchored", "cocoa+"])
def test_published_objective_is_at_most_twice_the_constant_objective(client, unique_name, method):
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(500, 1)) + generator.normal(size=(500, 1000))
    labels = np.resize([0.0, 1.0], 500)
    rows, constant_objective = (matrix, labels), labels.var() / 2
    run_job(client, unique_name, rows, loss="squared", l1=0, l2=1e-6, method=method, max_rounds=3)
    for version in client.list_versions(unique_name):
        model = client.download_model(unique_name, version.version)
        objective = compute_objective(*rows, model.weights, model.intercept, "squared", 0, 1e-6)
        assert objective <= 2 * constant_objective
