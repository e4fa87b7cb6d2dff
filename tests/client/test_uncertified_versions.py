"""What readers get from a job that does not certify."""

import numpy as np
import pytest
from scipy import sparse
from sklearn.exceptions import ConvergenceWarning

from dualgap import Lasso
from tests.client.problems import compute_objective, create_problem, run_job


def create_table_with_sentinels(row_count=4000, group_count=200):
    """Each row has values in the three columns of one group, which share their missing rows."""
    generator = np.random.default_rng(0)
    features = 3 * generator.integers(group_count, size=(row_count, 1)) + np.arange(3)
    values = generator.normal(0, 10, features.shape)
    labels = values @ [0.1, -0.1, 0.05] + generator.logistic(size=row_count) > 0
    is_missing = generator.random(row_count) < 0.3
    values[is_missing, ::2] = 9.2e18, -9.2e18
    values[is_missing ^ (generator.random(row_count) < 0.05), 1] = -9.2e18
    offsets = np.arange(0, features.size + 1, 3)
    return sparse.csr_array((values.ravel(), features.ravel(), offsets)), labels * 1.0


def test_diverged_rounds_publish_no_version(shared_client, unique_name):
    client, name, rows = shared_client, unique_name, create_table_with_sentinels()
    job = run_job(client, name, rows, l2=1e-3, max_rounds=30)
    assert (job.state, job.round_count) == ("failed", 30)
    versions = client.list_versions(name)
    for version in versions:
        model = client.download_model(name, version.version)
        objective = compute_objective(*rows, model.weights, model.intercept, "logistic", 0, 1e-3)
        assert objective <= 2 * np.log(2)
    assert versions[-1] == job.evaluated_version
    assert versions[-1].version < job.round_count, "no round diverged"


def test_deferred_versions_are_published_in_order(shared_client, unique_name):
    client, name = shared_client, unique_name
    job = run_job(client, name, create_problem(), loss="hinge")
    versions = [record.version for record in client.get_job(name).rounds if record.version]
    numbers = [version.version for version in versions if version.version]
    assert len(numbers) > 3 and numbers == list(range(1, len(numbers) + 1))
    assert client.get_version(name, "certified") == versions[-1] == job.evaluated_version
    assert client.audit_version(name).is_match


def test_estimator_with_an_unreachable_tolerance_has_a_finite_gap():
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(2000, 10))
    targets = 1e5 * (4 + matrix[:, 0] + generator.normal(size=2000))
    with pytest.warns(ConvergenceWarning, match="unreachable"):
        estimator = Lasso().fit(matrix, targets)
    assert estimator.dual_gap_ < 1e-7 * targets.var()
