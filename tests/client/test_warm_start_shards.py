"""Sentinels that first appear in a warm start's new rows must not slow the job down."""

import numpy as np
import pytest

from dualgap import Client, LocalCluster


@pytest.fixture(scope="module")
def client():
    with (
        LocalCluster.start(None, 2, 2) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        yield client


@pytest.mark.parametrize("name", ["pivots", "outliers"])
def test_warm_start_certifies_after_sentinels_appear(client, name):
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(1500, 7))
    labels = (matrix.sum(axis=1) + generator.logistic(size=1500) > 0) * 1.0
    is_sentinel = (np.arange(1500) >= 1000) & (generator.random(1500) < 0.3)
    if name == "pivots":
        matrix[is_sentinel, :2] = 1e9
    else:
        matrix[is_sentinel & (labels == 0), 0] = 1e4
    datasets = [f"{name}-old", f"{name}-new"]
    client.import_matrix(datasets[0], matrix[:1000], labels[:1000])
    client.import_matrix(datasets[1], matrix[1000:], labels[1000:])
    # The first job has two shards.
    options = {"l2": "10/n", "features": 20_000, "max_rounds": 100}
    client.train_model(name, datasets[0], **options)
    assert client.train_model(name, datasets, warm_start=True, **options).gap <= 1e-4
    assert not client.audit_version(name).mismatches
